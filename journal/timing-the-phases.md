# Timing the phases, and judging a large run

*Status: stands. Subject: testing.*

A run gave one time for each block, and nothing about where it went. [The benchmark's page](../docs/benchmark.md#where-the-time-goes) defines the tables that now tell.

| source of the phases | verdict |
|---|---|
| The event stream | It shows only the quorum and the block |
| Histograms at each node | They cannot give the last node of one block |
| **A log of steps for one prefix in 16, the same everywhere** | Chosen. Its cost to a node was not measured apart |

## The judge at 3,000 nodes

Made-up parts of `outages-and-restart`, 720 s, 256 hosts, 56,000 blocks and lifts, few setbacks. Three cores of a busy machine, one run each. The code before was not run at this size.

| reference | result |
|---|---|
| Four shares of the sensors at once, tallied in batches | 310 s of CPU, and 230 in the collector, since millions of old tallies kept growing. 14 GiB. These parts held no blocks. Not committed |
| **The whole trace packed first, by eight shares, and then one shard of prefixes at a time** | 270 s of CPU, of which half generates the trace |

With the second, all of `bench merge` took 371 s, and 1,010 s of CPU. **The aim of a minute is missed.** About 480 s were the collector's: 14.7 GiB stayed live in an old generation of 16, for 31 full collections.
The launcher now gives the old generation more room, which was not measured again. Holding the nodes' steps against the rulings took 140 s.

Next would be to keep each host's steps in arrays and not in maps, and to generate the trace while `bench collect` waits.

The parts took 55 MiB, and 68 by extrapolation before the milestones were packed. Of a host's 220 kB, 55 are the sample by node, 54 the milestones, 42 the times to enforcement, and 25 the prefixes' names.
