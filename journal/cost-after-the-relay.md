# What a node costs after the relay, the spool and sorted runs

*Status: a measurement. Subject: speed.*

All runs are on 32 EPYC cores that ran nothing else, in a virtual machine whose host was shared. Costs are the worst node's in its worst minute, unless they say mean.

## One node among 3,000

`./repmesh bench rig --nodes 3000 --warmup 30 --seconds 60`, the two commits in turn. Every promise was kept. The rig was late in all six runs, which counts against the node.

| | `44783acd` | `6df230b7` | the aim |
|---|---|---|---|
| p99 to `block`, s | 2.7; 4.0; 6.1 | 2.3; 2.6; 3.3 | 1 |
| p50, s | 1.7; 1.8; 2.8 | 1.5; 1.1; 1.2 | |
| p99 to acknowledged, s | 2.1; 2.0; 2.3 | 1.6; 1.6; 1.8 | 1 |
| Cores | 1.51; 1.57; 1.59 | 1.55; 1.39; 1.39 | 0.5 |
| MiB | 1,967; 1,787; 1,695 | 1,436; 1,379; 1,390 | 2,048 after 12 minutes |
| Mbit/s in | 76; 69; 76 | 48; 43; 43 | 40 |
| MB/s written | 11.5; 11.1; 10.8 | 8.7; 9.2; 9.0 | |
| Pages a second | 2,310 | 4,620 | |
| Most links | not reported | 197; 173; 173 | 200 |

The host was slower than in [earlier runs](cost-since-32a8cf83.md), where `44783acd` had a p99 of 2.1 s.

So twice the pages cost a little less than before. In the two better runs, four of the six stretches of 10 s had a p99 of 1.4 to 1.8 s. The two worse ones were 30 s apart in both, which is the period of [a round of the evidence](sorted-runs.md). That was not traced.

Without the burst (`--traffic steady --warmup 60 --seconds 60`), one run each at `6514bbb5`:

| | p99 to `block` | to acknowledged | cores | links | restart to `fresh`; to whole |
|---|--:|--:|--:|--:|--:|
| plain | 1.8 s | 1.2 s | 1.09 | 175 | |
| `--drop-receipts 20 --restart-at 30` | 3.2 s | 2.3 s | 1.36 | 183 | 13 s; 36 s |

**There is no judged run of 12 minutes.** One at `aacb7566` (`--traffic steady --warmup 20 --seconds 730 --restart-at 660`) was cut off by its time limit in the last checks. Its progress shows a node that was `fresh` until the restart, and not again for 40 to 50 s.
Several runs on shared cores, in which the node fell far behind, ended with missing and false blocks. Those were not traced.

## A hundred real nodes

`./repmesh bench burst --nodes 100`, one run each. **None came near 2 s.** The cores were full in all.

| commit | p50, s | p99, s | mean cores | promises |
|---|--:|--:|--:|---|
| `5cc6b1ea`, before receipts were relayed | 1.7 | 5.6 | 0.26 | **broken:** 2 late lifts in the warm-up |
| the same, `crash-at-peak` | 1.3 | 6.0 | 0.25 | kept |
| `d113fa35`, with earlier optimising, on a busy host | 3.2 | 8.1 | 0.30 | kept |
| `83b0dc12`, with 8 nodes profiled | 2.4 | 5.1 | 0.27 | kept |
| `6514bbb5`, with 150 pages a second in place of 250 | 1.9 | 5.1 | 0.26 | kept |
| `aacb7566`, on a host that withheld a tenth of the CPU | 15.0 | 32.3 | 0.28 | **broken:** 3,271 late blocks, 1 missing, 11 false, 12 late lifts |

The last mesh collapsed. The missing block and the three false ones that the report names are of prefixes that were cleared, as in [short-of-cpu](bugs/short-of-cpu.md). Whether those nodes said `stale` is not known, nor whether the host alone was the cause.

The median node's p99 was 4.8 s in the first run, and enforcement took 4.6 s. So neither a few slow nodes nor the certificates' timers are the cause.

The profile is flat. In mcore by samples, which undercount by about a quarter:

| | mcore |
|---|--:|
| The core's thread | 144 |
| of it, links: writing 11, Netty 10, TLS 5 | 26 |
| hearing votes, and the certified history | 19 |
| filing and tallying | 19 |
| certification's tick | 12 |
| credibility 10, late outcomes 5 | 15 |
| signatures | 9 |
| the holder | 8 |
| The compilers | 30 |
| The API's thread | 17 |
| The collector | 11 |

**A wrong guess:** that fewer pages would free the cores. Late authors already stretch their gaps. Whether [the earlier optimising](fixed-cost.md) helps or harms here is not shown.

## Forty real nodes

`./repmesh bench burst --nodes 40`, in turn, before any of this work. Every promise was kept. `44783acd` had a p99 of 876, 861 and 852 ms, and `88f2f953` of 845, 836 and 861, both at 0.25 to 0.29 core for the mean node.

One run at `aacb7566` kept every promise too, at a p99 of 2.1 s and 0.36 core. Its host withheld a fifth of the CPU.
