# A burst of blocks jammed thin links for good

**Found by** a model that wrote none of the code, testing seven real nodes at their limits.

**How it showed.** Links brought in 2 Mbit/s, and the burst was offered for 60 s. All nodes were still `stale` 150 s after its end, and each sent 1.8 Mbit/s of claims.

**Cause.** Each claim repeated up to 8,192 findings, or 130 kB, and went whole to every seat. Overdue blocks made three seats claim in each turn. Votes waited behind the claims, in a queue of 4 MiB and in the kernel. A claim that came late was asked for again every half second.

**Fix.**

- `ClaimSize` sees by how much large claims come later than heartbeats, and heartbeats report the size that this leaves room for. A maker cuts its claim to what W seats report. The cut begins at random, so that claims in flight differ.
- A volunteer claims 1,024 findings at most, and there are fewer volunteers while claims are cut.
- `SendQueue` shares a link evenly among the three urgencies, and drops claims and bulk answers that have waited 2 to 4 s. A socket takes about 32 kB that it cannot send yet.
- `ClaimFetcher` asks within the [window for large answers](repair-floods-thin-link.md).

**Options that lost.** In the simulator, with 7 seats on 2 Mbit/s. Times are from the load's end until all blocks are certified.

| | load | all links thin | three thin |
|---|---|--:|--:|
| the queue alone | 20 s | 55 s | |
| and a size by the median heartbeat, which a jam delays too | 20 s | 48 s | |
| by the quickest heartbeats, doubling in 3 s at most | 20 s | 30 s | |
| and one question for a claim at a time | 10 s | 12 to 19 s | 93 to over 120 s |
| the window instead, and reports in heartbeats | 10 s | 11 s | 30 s |
| and small claims of volunteers | 10 s | 8 s | 23 s |

A size by the time to a certificate was not built. A mesh that is short of CPU would have cut its claims too, and gained nothing by it.

**What it costs.** If the first seat of a turn wastes it, a volunteer makes up for only 1,024 findings. Seats with wide links send full claims until the first report, and the thin ones must later fetch all of those. The effect on a mesh of hundreds was not measured.

**Tests.** `ThinLinksTest.aBurstOfBlocksDoesNotJamTheMesh`, `ClaimSizeTest` and `SendQueueTest`.
