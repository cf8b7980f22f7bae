# slow-refill

**Found by** the runs of 300 and 1,000 nodes, and shown on 10 by a model that wrote none of the code, testing sizes.

**How it showed.** After a restart of all, with 34 million verdicts in evidence, nobody was `fresh` for 80 s.

**Cause.** A node tallied pages that it did not keep. So each start fetched them all, checked each signature, and offered each page again.

**Fix.** Every tallied page goes to a cache on the disk, which a start replays and refills are served from. The rules for whole and fresh are as they were. It replaces both rules that kept older pages in memory. [The design](../slow-refill.md#what-was-built).

**Test.** `BusyNodesTest`, `SavedPagesTest`, `FileSpoolTest`, and the case `slow-refill`

**Cost.** By arithmetic 4 MB/s of writes and 3 GB at 3,000 seats, where a replay still takes longer than 20 s.
