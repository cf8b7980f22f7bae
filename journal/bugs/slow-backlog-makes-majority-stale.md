# slow-backlog-makes-majority-stale

**Found by** a model that worked on speed, when a change of timing made a scenario fail.

**How it showed.** In `BlocksInACutTest.aBacklogThatTakesLongToFetchLeavesTheLargerSideFresh` the larger side turned `stale` 16 to 20 s after the heal, for up to 4 s. The test passed by the luck of its one seed, and five of the seeds 2 to 11 failed.

**Cause.** A holder whose mark has stood for 2 s behind its log's head fetches the pages with proofs, and moves the mark over them (`MarkCatchUp`). The smaller side had marked its own backlog, and was over *f* seats, so that succeeded while the refill still ran.
Such pages are marked and not heard. The seat then lists no ceiling that reaches its marks, nor does any other, so it states no ceiling time until its refill ends. With just W seats on the larger side, one such seat stops every watermark.
Among 1,000 every seat holds a quarter of the logs, so by reading all would do that after a heal.

**Fix.** A mark waits for the refill while that seeks its next page and has not tried all holders in vain, for 30 s at most. It does not wait if a closing names the page.

**The same mistake elsewhere.** Repair fetched the same pages at the same time, and so slowed the refill. It now waits in the same way, log by log, except for the node's own. It does so only while the node is out of touch: to wait always made an idle node with one long log slow to repair, which failed `DiskReplacementTest`.

| seeds 2 to 11 | with a `stale` node | the oldest watermark of the larger side, s |
|---|--:|--:|
| Before | 5 | over 9.5 in those |
| A seat that is ahead of all makers names a ceiling of its own | 5 | 3.4 to 13.5 |
| **Marks and repair wait for the refill** | 0 | 3.1 to 4.0 |

**Wrong guess:** that the quickest seat's marks, which the authors' own pages move, were beyond every maker's. That is the second row. A trace of each seat's marks showed that the seat had not heard the pages itself.

**Cost.** Lost copies can be repaired up to 30 s later. Most of what the refill brings of a held log is still fetched again by repair, only afterwards: a page is stored from gossip only if the disk already shows it to be on the line.

**Tests.** That test, with seeds 5 and 11 too, and `RepairAfterRefillTest`.
