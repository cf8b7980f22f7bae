# evidence-fills

**Found by** a model that wrote none of the code, reading it.

**How it showed.** In a test: the memory of every node overflowed, and their spools lost the same pages. The nodes were `fresh` again after a life, without a block of acknowledged verdicts.

**Cause.** [The recount](../recount.md) walked the spool, so it passed over what was not there.

**Fix.** It walks the pages that the node has heard. One that the disk lacks is asked of the likely holders in turn, with the refill's question. A page that was given up was never heard, so nobody waits for it.

**Test.** `FloodTest.aBlockWhoseFirstVerdictsWereDroppedComesBeforeAnyNodeIsFreshAgain`, with `disk`

**Cost.** Such pages are fetched again for each slice. If no holder has one, the nodes that need it state no watermark until its blocks would have ended, which is 70 minutes.
