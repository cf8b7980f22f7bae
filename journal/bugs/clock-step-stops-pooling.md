# clock-step-stops-pooling

**Found by** a model that wrote none of the code, testing cuts on real processes.

**How it showed.** In a 3/3 cut, one node's clock stepped 2 s ahead. Until the heal it enforced no new quorum, and signed no verdict.

**Cause.** The step may be a suspension, so the node doubted its time until most seats agreed. That doubt stopped everything, though such a time can only be behind.

**Fix.** Once it has asked most seats in vain, and another seat agrees, it pools and signs by the time that it keeps. Freshness still takes most seats, since liars could replay old heartbeats to a node that is behind.

**Rejected.** To end the doubt when over f seats agree would leave a single site stopped, and make the node fresh on its side's word. To sign with no seat's agreement dated the verdicts of a machine that woke before its network an hour back.

**Test.** `TimeInACutTest.aSideWhoseClocksStepGoesOnPooling`, `aNodeThatWakesBeforeItsNetworkSignsNothingByItsOldTime`

**Cost.** In a cut, a step still stops the node for 3 s, or 15 s among 3,000 seats. Nodes that were suspended together [sign by the earlier time](../../docs/limits.md#in-a-cut).
