# force-after-expiry-never-ends

**Found by.** A model that wrote none of the code, testing the operator's procedures on real processes.

**Seen.** Entries had expired, and four of seven lost seats got new keys. The forced roster never took effect. All nodes were `stale`, and posts got 503.

**Cause.** A new key starts from the last closing's heads, and went on only page by page. Those pages had expired. No checkpoint is made while the mesh is sealed, so it learnt no final head, and objected to every row.

**Fix.** A seat that lags behind a closing polls for final heads when it finds no next page, or hears of a final head that is further on. A second poll asks who has passed a stated head, since survivors may have stopped at different ones. Where a forced roster leaves too few to vouch, most of the survivors do.

**Not taken.** To keep a new key's first polls running. It helps no seat that lags for another reason, and needs two survivors besides the author.

**Cost.** One or two polls for each such log. If a forced roster leaves f + 1 seats or fewer, and most of those lie, they can mislead the new keys about final heads.

**Test.** `ClosingCoversTest.aForcedRosterKeepsWhatFollowsExpiredPages` and `andWhatFollowsArchivedOnes`.
