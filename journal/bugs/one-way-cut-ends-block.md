# one-way-cut-ends-block

**Found by** the simulator, seed 930725 with 7 nodes at `497b4549`.

**How it showed.** Nobody heard node 3 for 45 s, with a life of 33 s. Its own verdict, which got a 503, completed a quorum there. It showed that block as `stale`, and ended it at the heal.

**Cause.** The judge's. Such a quorum [never counts](../../docs/limits.md#after-an-outage-of-all), so the judge lets its block end, unless the other verdicts are a quorum without it.
Among those it counted one that node 6 never signed: that node was connected, but still asking where its log ends, and gave 503s. The signed ones had 1.04 of the 1.47 that it takes.

**Fix.** Only accusations that have reached a disk count there. With that, and the same core, the seed passes.

**Test.** `OneWayCutTest` holds the node to both outcomes. No test covers the judge's line, since any change of the core changes the seed.

**Cost.** None.
