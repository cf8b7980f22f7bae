# closing-revives-lifted-block: a node that had missed a change took its history in two parts

**Found by** the simulator, seed 4801365.

**How it showed.** Four new nodes, which said `stale`, enforced a block for 0.8 to 1.6 s. It had been lifted 49 s before.

**Cause.** They learnt of a change of roster, and at once fetched the claims of its closing. Those had the block. The lift was in a later claim, which a node asks for only half a second after a heartbeat names it. And a node that has not caught up begins blocks, but ends none early.

**Fix.** The seat that is asked for a closing's claims is first asked for its certificates. If those lack ancestors, the closing's claims are taken with these, and the history shows only its outcome.

**The second half.** Seed 4805039, at `ae0a5e70`, had the lift inside the closing. Its claims came one by one, and the block's was 75 to 180 ms ahead. With the fix above the seed passed, but only because its story changed: switched on from second 328 alone, it failed as before.
So a stale node now also puts off its reviews while it lacks a part of the closing, and has gained a claim in the last 2 s. Switched on from that second, the seed passes. No unit test stages this half.

**What no fix covers.** A peer that is itself behind, or lies, can still give a stale node only the older part. The node cannot tell that from a block that stands. To enforce nothing until it has caught up would leave a wiped node in a minority with no blocks at all.

**Test.** `RosterChangesTest.aNodeThatMissedAChangeNeverEnforcesABlockThatWasLiftedAfterIt`.
