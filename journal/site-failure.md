# A site that fails, and comes back

*Status: deleted design. Subject: overload.*

## The problem

On 300 real nodes the p99 was 397 ms, and with a site killed at the peak 2,827 ms. At 1,000 it was 2,877 ms, and
13 blocks were missing ([the runs](second-core/real-machines.md#300-and-1000-nodes), on `0c2cc21`).

## Whose blocks were late

Each driver's part has the time at which each of its views showed each block. A throwaway script took the delay
behind the first node to show it, from the 300-node run. The site, 62 seats on 8 machines, was killed at 175 s and
started at 190 s. Its nodes said `fresh` between 214 and 232 s.

| | worst delay in each 2 s, ms |
|---|---|
| the others, before the kill | 170 to 270 |
| the others, from the kill to the end | 280 at most |
| a returned node, for blocks decided as it said `fresh` | 1,100 to 2,800 (medians, 18 nodes) |
| the same, 2 s later | 300 to 1,200 |
| the same, 4 s later | 100 to 360 |

So failing over cost nothing that shows, and nobody was slowed by leaning on a cold witness. **Each returned node
was late itself, for about 3 s,** and they took turns for 18 s. The code shows three causes.

1. Settling gives way to new pages only when those are 2.5 s late, so a busy node ends its catch-up that far behind.
2. Opening the pool announces every watched prefix at once. That took 0.2 to 0.5 s in the rig at 300 seats.
3. The client that then opens `/v1/events?states=block` made the node walk all the watches again, for nothing.

At 1,000 it was different. The returned nodes were fresh only after the timed part. The tail came from four or five
of the other machines, the ones that had also been slowest in the warm-up, for 20 s after the restart. Serving the
newcomers probably took the little time that they had to spare. That is not mended.

## Options

| option | why, or why not |
|---|---|
| Keep witnesses and subscriptions away from a returning node | Our first guess. The others were never late. Not built |
| Have settling give way sooner | A node with little time to spare would settle far more slowly, and the two stalls remain. Not built |
| Wait for prompt pages, then open the pool and say `fresh` (`101e0a2`) | The stall of opening still comes after the word. It also keeps right blocks from the firewall |
| **Open the pool, then wait for prompt pages, then say `fresh`** (`Levelling`) | The enforcers get the blocks as early as before |
| **List blocks without walking the watches** | It removes the third cause |

After a catch-up of over 10 s, a node says `fresh` once pages have reached it within 400 ms for a second. It waits
15 s at most, since in a slow mesh they never will. A quicker catch-up does not wait at all.

**This makes the word true, and the node no faster.** The benchmark counts a node from when it says `fresh`, so the
seconds of levelling leave the p99 and are added to the outage. The API answers 503 for that much longer.

## Measured

Rig, 300 seats, side by side at a load average of 15 to 70, one run each, with a line of logging twice a second. A
wipe stands in for the restart. The new process shared one core with a busy loop, for a catch-up about as long as on the
real machines. The later commit has other gains too, so only the return compares.

    ./repmesh bench rig --nodes 300 --warmup 30 --seconds 230 --wipe-at 130 --json

| | age of pages in the 5 s after opening, worst, ms | p99 of the first ten seconds that were timed again, ms | of later tens | missed blocks shown after `fresh`, p99, ms | from the wipe to `fresh`, s |
|---|---|---|---|---|---|
| `edd62c9` | 1,912 | 1,831 | 307 to 1,032 | 1,902 | 33 |
| `f94b64f` | 205 | 465 | 358 to 664 | 402 | 25 |

The rig shows the second and third causes, but not the first: its node was level by the end of settling. Three earlier
runs were spoiled by stalls of the machine. `101e0a2` was one of them, so it lost by argument and not by a figure.

## The 13 missing blocks

All 13 were blocks that the workload lifts after 15 s, in the first 48 s, and only nodes on three machines of 100
lacked any. Those showed few blocks for half a minute, and then 700 or 800 within a second. Each of the 13 had been
lifted by the time its node got there. No other block was missing, so no evidence was lost. What those nodes said
of themselves was not recorded.

But reading the code for it found a wrong answer. A node found no quorum by itself once most logs were 5 s old, for
fear of old weights, and said `stale` only at 7 s. **In between it said `fresh` and sat on its blocks,** for as long
as it stayed there. And a slow node is likely to, since it begins to pull at 6 s. It now finds quorums up to 8 s,
which is what a node that is cut off was allowed already (5 s and a lease of 3). `JudgementTest` failed before.

A node that is further behind finds no quorum until it has caught up, so it never shows a block that is lifted
meanwhile, and the benchmark still calls that missing. It says `stale` then. [A starved node in the rig](overload.md#slowing-the-sensors)
left the same marks as those three machines: its blocks came all at once, and 18 were missing.
