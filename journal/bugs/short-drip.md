# short-drip

**Found by** a model that wrote none of the code, playing liars in the simulator.

**How it showed.** Liars gave each node a certificate for another finding of one claim, twice a second. No vote was met, and every node was `stale`.

**Cause.** That of [vote-drip](vote-drip.md): liars decided what honest votes had to name.

**Fix.** The same. A node that is sent a real certificate for an old claim also lists the rest of what its signers counted, so one that liars have saved through an outage is spent at once.

**Test.** `ShortDripTest`, `SplitCountsTest`

**Cost.** None of its own.
