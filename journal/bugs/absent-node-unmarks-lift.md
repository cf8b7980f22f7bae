# absent-node-unmarks-lift

**Found by** the simulator's [rule on marks](../stricter-judges.md#what-they-found).

**How it showed.** A node that was away for the whole life of some clears gave their block as a plain `fresh` answer.

**Cause.** Only the clears showed that a lift waits, and they expire.

**Fix.** The wait is [certified](half-proven-lift-stalls-mesh.md), so it is in the history for as long as its block. A list in the heartbeats would have needed a bound. The simulator's excuse is gone.

**Test.** `LateLiftsTest.norAtANodeThatWasAwayUntilTheClearsHadExpired`, and the two after it

**Cost.** Such a node still cannot endorse the lift itself.
