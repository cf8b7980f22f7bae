# Why a mesh waited while CPU was idle

*Status: stands. Subject: overload.*

## The problem

[A hundred nodes on 32 cores](large-runs.md#a-hundred-nodes-on-one-machine) had a p50 of 2.5 s with 29% of the CPU idle. [Among 1,000](where-the-time-goes.md#what-stands-in-the-way) the congested gap was 1.0 s with the median host 37% idle.

**Among 100, CPU is short.** It was idle because [congestion control](congestion.md) took more away than was needed. On average 15% to 27% is still idle, but for a few seconds none is, and those seem to set the p99.

## The result

`./repmesh bench burst --nodes 100 --json` on 32 EPYC cores that ran nothing else, the two commits in turn, the older first. Every promise was kept in all six runs.

| | `44783acd` | `7f1aa480` |
|---|---|---|
| p99, s | 7.17; 4.08; 4.22 | 3.12; 2.44; 1.75 |
| p50, s | 3.14; 1.77; 1.49 | 0.98; 0.88; 0.88 |
| p99 of a post, s | 4.6; 2.7; 2.8 | 2.5; 1.7; 1.3 |
| Cores of the mean node | 0.277; 0.272; 0.264 | 0.234; 0.217; 0.214 |
| of the worst | 0.299; 0.310; 0.293 | 0.262; 0.242; 0.235 |
| MiB of the mean node | 542; 537; 532 | 515; 497; 500 |
| Mbit/s in | 5.4; 5.0; 5.0 | 4.0; 3.2; 3.2 |
| Idle | not read | 21%; 26%; 27% |
| CPU seconds that the machine waited for its host | 108; 39; 9 | 19; 19; 27 |

**The aim of a p99 of 1 s is missed, and so is half the CPU.** One run of three was under 2 s. The gain is that of all changes between the commits, and the tables below show this page's own.
The machine's memory was touched once before the runs. An earlier first run had lost 11% of its CPU to the host, perhaps for want of that.

## Is it short at all?

`bench burst --nodes 100 --warmup 40 --seconds 25` on 32 EPYC cores that ran nothing else, at `948d8aab`. One run each. The compilers still take a fifth of a node's time then.

| | p50; p99, s | idle | cores a node |
|---|---|--:|--:|
| As it was. The host withheld 11% in this run | 3.8; 7.5 | 5% | 0.22 |
| No congestion control | 9.4; 14.1, promises broken | 0.5% | 0.28 |
| and no rest for waiting on a CPU | 8.2; 13.8, broken | 0.3% | 0.26 |
| No control, and each node held to four cores | 8.7; 13.0, broken | 0% | 0.22 |
| Control, and a rest of 15 ms at most, not 55 | 1.5; 3.2 | 9% | 0.26 |
| Control, and each node held to four cores | 1.7; 3.5 | 11% | 0.25 |

So neither the rests nor the kernel's placing of threads is the cause. Without pinning, the cores were idle alike: 9% to 15%.
The gap is a weak lever here. From 0.4 s to 1.25 s it saves about a fifth of the CPU. A node's profile is flat: the core's thread has 60%, the API 11% and the compilers 15%.

## Two faults of the control

**A heartbeat beside every page** (`a6c05fa4`). A page stands for a heartbeat for one tick, until its sync comes back. At a late node that takes longer, so it signed both: 1.17 items a second at a gap that allows 0.8. That kept it late.
This was the seed on which `CongestionTest` failed. Six of six seeds now pass, and the test plays that one too.

**One stall set a gap for 15 s** (`10fa2e51`). A seat's report jumped to the worst transit that it saw, and faded by 32 ms a second. The gap swung between none and 1.25 s, and was longest just after the need had passed. The report now rises by 250 ms a second at most.
That this also made the gap among 1,000 is by reading.

`--warmup 70 --seconds 45`, one run each, on one machine. All kept their promises, with 15% to 16% idle.

| | p50; p99, s | p99 of a post, s |
|---|---|--:|
| Before | 1.29; 7.1 | 7.1 |
| No heartbeat beside a page | 1.11; 5.4 | 4.0 |
| and a held report that rises by degrees | 1.03; 4.4 | 3.3 |
| **and no report of the moment, up to 0.75 s** | 0.99; 4.5 | 3.5 |
| and half the rise, with a quarter of the fade | 1.03; 4.9 | 3.7 |
| As chosen, with `page_gap_ms` at 600 | 1.36; 5.1 | 4.0 |

The last four cannot be ranked by their p99. The variants were switches in a patch, which is not kept.

**The p99 is not traced.** In each run the machine was full for several seconds near the start of the burst, and in the slowest blocks every phase was slow at every node. One node among 99 simulated ones shows no such step in its CPU.
A suspect: the collector's walks add 15% to a node for 3 s, and nodes that start together walk together. The longest pauses, 0.3 to 0.4 s, came at the same uptimes.

## Beyond the gap that keeps a mesh fresh

Among 2,000 crowded nodes the gap swung between 1.25 and 4 s, and the mesh stayed stale. We guessed that the long gaps were an overshoot.

Sixteen whole cores ran in the simulator with the timers of 3,000 seats. Fixed work took 60% of each processor, and 110% for 5 s. Speeds differed by 5% each way. The figures are the shares of the next 50 s that were stale, and of the posts that were refused, as means of three seeds.

| signatures that the rest can check, a second | 15 | 12 | 9 |
|---|---|---|---|
| The gap grows by three times the excess over 0.75 s | 21%; 12% | 28%; 47% | 98%; 89% |
| By the excess once | 22%; 14% | 30%; 49% | 100%; 88% |
| Never beyond 1.5 s. One seed, and a rise by ticks | 23%; 16% | 100%; 87% | 100%; 86% |
| N − W + 1 late seats suffice for more, in place of most | 19%; 13% | 26%; 30% | 70%; 85% |
| **The report goes on rising while news waits** (`68513d29`) | 18%; 8% | 27%; 12% | 36%; 19% |

So the guess was wrong there: the gap came back too soon, while queues still stood.

**Real nodes have not shown that gain.** These are 130 on 32 cores, with `--warmup 30 --seconds 35`. The machine grew faster from run to run, which hides any difference, and the gap was seldom over 1.25 s.

| p50; p99, s | first round | second |
|---|---|---|
| Three times the excess | 6.8; 13.5, with 255 late blocks | 4.4; 7.8, with a late lift |
| **Rising while news waits** | 4.4; 7.5 | 4.3; 8.0, with a late lift |
| The excess once | 4.8; 12.7, with 287 late blocks | 3.6; 5.0 |

Two savings came from the profile of the 2,000, and were not measured (`a029d893`). With a delay over 0.8 s an author asks for final heads only once its page is overdue. And a page's receipts are counted once in 750 ms, however many retries come.

## A gap that is set

Silence, being behind and the refill followed only the congested gap (`948d8aab`). With `page_gap_ms` at 1500, a node whose frames waited swept a seventh as often as the others.

Forty whole cores in the simulator, before that change, with the timers of 3,000 seats, about 0.4 s of transit and no cost for work. One seed. Times are the median and the worst, in seconds.

| gap | signatures of a seat, a second | age of the watermark | block at the last node | lift | with 30% cut off: the watermark | a post | 503s |
|---|--:|---|---|---|---|---|--:|
| 0.4 | 2.8 | 3.0; 4.3 | 1.8; 2.4 | 2.5; 3.0 | 3.3; 4.9 | 2.3; 4.5 | 0% |
| 1.0 | 1.1 | 4.7; 6.7 | 2.7; 4.3 | 3.8; 5.0 | 4.3; 6.6 | 2.8; 4.6 | 1% |
| 1.5 | 0.7 | 6.4; 8.0 | 3.6; 6.5 | 5.2; 6.2 | 6.0; 9.5 | 3.4; 4.6 | 3% |

A node is stale at 9.5 s, so 1.5 s leaves little room. Among 20, with a third of the seats short of CPU and 0.5 s of transit, congestion raised every set gap to 1.5 s, and a cut then refused 10% to 25% of the posts. So set 1 s, and let congestion add the rest.
