# Y5: a node that had just started was fresh with a lift over 10 s late

**How it showed.** A new seat turned fresh by the lane while its peers waited to lift, and then found the clears itself. It was cut off before they were answered, and said `fresh` for a second too long. The simulator found it.

**Cause.** A wait counts from 1.5 s after a node was last current without knowing of it ([T2](t2-fresh-while-a-lift-waits.md)). The members had taken those 1.5 s, and the node took them again on top of their word.

**Fix.** Only its own tally gives that room.

**Test.** `FreshnessTest.aLiftThatWaitsCountsFromWhenTheLaneWasLastCurrentAndNoLater`.

**Cost.** A node whose tally is behind its lane turns stale up to 1.5 s sooner while a lift waits.
