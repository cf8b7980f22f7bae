# promoted-blocks-return-late

**Found by** a model that wrote none of the code, testing connectors and the policy.

**How it showed.** With 100,000 promoted prefixes, the `early` blocks under an allow took 56 s to return after it.

**Cause.** Only the slow round of all watches looked at them. It also delayed the end of an early block whose verdict expired or whose accuser sank, and the beginning of one whose quorum had ended.

**Fix.** The end of an allow or of a quorum queues the prefix. A block is tallied again when the oldest verdict that it counts expires, and when the weights change.

**Test.** `PromotionTest`

**Cost.** Each change of weights tallies every early block once. A block that only a rise of weights makes still waits for the slow round.
