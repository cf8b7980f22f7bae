# F6: a node that is cut off ends a hold early. Open

Who found it was not recorded.

**How it shows.** Scaled seed 100 at `d6467e7f`: a guest lost its links when its sponsor got a new key. It ended a block a life and a hold after the first quorum, while the others held it
by a second one, which was acknowledged 12 s before the guest was cut off. It said `stale`.

**Cause.** Accusations of a blocked prefix are quiet until its hold is due for renewal, and a node that is cut off by then never hears them. It is the rest of [T6](t6-hold-ends-early.md).

**Test.** `HeldBackPromisesTest.aNodeThatIsCutOffHoldsABlockByTheVerdictsFromBeforeItsCut`, marked as expected to fail.

**Why no rule at that node is right.** Take the same run without the later accusations. They were never sent to it, so it sees no difference, and ends the block at the same time in both: too early in one, or too late in the other.
Only telling every accusation would mend that, which [3,000 seats cannot bear](../telling.md).

**The other way to be wrong.** Not tried: a stale node could keep each block until a life and a hold after it was last current, or for a life more if that is sooner. Blocks that nobody renewed would then end late there.
