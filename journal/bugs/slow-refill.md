# slow-refill

**Found by** the runs of 300 and 1,000 nodes, and shown on 10 by a model that wrote none of the code, testing sizes.

**How it showed.** After a restart of all, with 34 million verdicts in evidence, nobody was `fresh` for 80 s.

**Cause.** A node tallied pages that it did not keep. So each start fetched them all, checked each signature, and offered each page again.

**Fix, in part.** Every tallied page goes to a cache on the disk, which a start replays and refills are served from. The rules for whole and fresh are as they were. It replaces both rules that kept older pages in memory. [The design](../slow-refill.md#what-was-built).

**Still open.** The case took 29, 32 and 47 s on eight cores that other work shared, and must take 20. Nothing is fetched any longer: the time is that of filing, and of tallying up to 2 million prefixes that come near a watch. Once those verdicts were past their life, the same restart took 15 s.
To tally only after the replay would save some of that, but would put off new blocks for as long.

**Test.** `BusyNodesTest`, `SavedPagesTest`, `FileSpoolTest`, and the case `slow-refill`

**Cost.** By arithmetic 4 MB/s of writes and 3 GB at 3,000 seats, where a replay still takes longer than 20 s.

## A cheaper replay

[Filing, tallies and the set of watches](../slow-refill.md#the-replays-profile) now take less, and the rules for fresh are as they were.
With priority on its eight cores of a full machine, the case took 20.2 s, and a profiled copy of it 20.9. On cores that it shared, earlier forms of the change took 19.6 to 58 s, and the old code 30 to 53. The old code was not run with priority.

**Still open.** That leaves no slack, and the time grows with the evidence.
[A second profile](../slow-refill.md#a-second-profile) found no small change that would give any.
