# limits-evicted

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** Over 100,000 weak verdicts ended a node's earlier rate limits.

**Cause.** A full table dropped its oldest verdicts, whether or not a decision rested on them.

**Fix.** Verdicts on watched prefixes are spared, up to a million. One that was dropped is taken from the evidence again when its prefix comes to be watched.

**Test.** `LimitsInABurstTest`

**Cost.** For a life after such a burst, each new watch reads its prefix's verdicts once.
