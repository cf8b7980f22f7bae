# outage-skips-busy-logs

**Found by** a model that wrote none of the code, testing decisions.

**How it showed.** Five seats with busy sensors were down for 15 minutes. All turned `fresh` without 7 to 10 acknowledged blocks. Ten seconds later all were `stale`, and stayed so.

**Cause.** A log could bring only so many pages that were over 11 minutes old, and the rest were taken for expired. A replay goes oldest first, so it skipped the newest. The next move of the horizon took the cut back, and left a gap that no search covered.

**Fix.** The bound counts and cuts only pages from before a life and a hold. Those can make no block, and no ceiling awaits them, so nodes may differ on them. Pages from the node's own disk do not count. A cut is never taken back, and `logs_cut_short_total` shows it.

A liar can now date pages all through a life and a hold. To keep its memory bounded, an old page opens no new gap in a log that has 1,024. It stays missing, and so holds the watermark if it is marked. The first page of a refill's answer is always taken, and the others join it.

**Not taken.** Refusing all pages beyond the bound, and holding the watermark for them: a liar could use up one node's bound, have another mark its pages, and keep the mesh stale. Wanting no page from before a life and a hold: outcomes from just before a long outage would not be scored.

**Test.** `RefillTest.noBoundCutsPagesThatCanStillMakeABlock`, and the two after it.

**Cost.** After a long outage a liar can bring its allowance for a life and a hold once, besides the 22 minutes that it could before.
