# What outages cost a large mesh

*Status: stands. Subject: overload.*

[Run 6](large-runs.md#run-6-a-thousand-nodes-with-outages) was `fresh` 52 to 92 s after each outage. This page has what its metrics and logs show, and what was changed. [The start](restart-of-a-thousand.md#a-burst-of-questions-cannot-work-among-3000) has its own.
**None of this has met an outage among many real nodes.**

## What the run shows

- **The outages were not slow by themselves.** A site's loss of power changed nothing. Its return congested the mesh, and the gap then stayed at 1.2 to 2.5 s for the remaining five minutes. At such a gap the watermark is 7 to 14 s old, so all nodes were `fresh` and `stale` by turns.
- **Wiped nodes** were first `fresh` 18 to 31 s after they listened. The 158 s are those of the mesh around them.
- **The three that never came back** shared a slow machine. One of them, whose log was read, was `fresh` 125 s after it listened.
- **Most 503s in the cut were the small side's,** by arithmetic: its 30% of the posts are about 30 of the mean node's 35 a second.

## How it was measured

Whole cores ran on simulated time under the benchmark's steady traffic, at 30 verdicts/s a seat, with pages 1.5 s apart and a transit of 0.5 s. CPU was free. Each figure is of one run among 30 seats, of which 7 were cut off for 50 s.

## Why votes swelled

A mask is one run of ones, and then a bit for each finding. A claim began with its lifts, debts and outcomes, on which seats differ: a lift is provable at each seat a heartbeat sooner or later. So one hole at the front made a mask as long as its claim, and kept it in the votes.
After the heal a real claim had 1,000 findings, and so 125 bytes in each of a vote's references. Blocks had hardly any holes. Those kinds now come last.

| | bits beyond the first run, in a vote: calm | in the 10 s after the heal |
|---|--:|--:|
| Before | 5 to 40 | 214 |
| Blocks first | 0.7 to 3.5 | 20 |

Claims here have about 100 findings, so the vote itself stayed at 270 bytes. That a vote of 3 kB shrinks to about 1 is arithmetic, and is not measured.

**Lost: those kinds only in every second or third claim,** so that the others are endorsed whole. Among 24 seats at a transit of 0.9 s, the median node's certificate took 2.5 to 3.5 s with and without it. It is in `c2de86de`, and `a269fea9` takes it out. Holding back only the repeats of lifts gained 0.6 s in the 10 s after one heal, but brought half as many claims again.

## Dead seats' turns

A late mesh claims in one turn of two to five, and makes a ceiling in one of two. In a cut of 30% as many of those were wasted. Now the turn after a silent seat's counts.

| in 30 s of the cut, on the large side | claims a second | found to certified, s | the watermark's age, s | `stale` |
|---|--:|--:|--:|--:|
| Before | 1.2 to 2.1 | 1.8 to 2.3 | 7.0 to 8.0 | for 1 s |
| After | 1.4 to 2.2 | 1.7 to 1.8 | 6.8 to 7.5 | never |

Both were `stale` for 1 s after the heal, and all were `fresh` for good 7 s after it. The two kinds of turn were not measured apart.

## Links that came and went

Among 1,000 and among 2,000 real nodes, a late node made 4 to 5 links a second, where a calm one made 0.4. Each costs two handshakes, lapses receipts, and costs a sweep's partner a list of all logs. Two causes were found by reading.

- A link beyond the budget was closed after 2 s without a message. A late mesh beats up to 4 s apart, and sweeps up to 10 s apart. It now takes 10 s.
- An idle node sends nothing to a witness that a stand-in has replaced, but dials it whenever it has no link. The 2,000 had replaced 14 relays each at their start, and made 9 links a second for just the 60 s that a stand-in serves. It is no longer dialled.

**The gain is not measured.** A mesh that fits on one machine stays within the budget. Among 50 simulated seats at a gap of 2.25 s, 0.5 to 1.3 links a second were used again after 2 idle seconds, and 0.1 to 0.7 after 10.

## Certificates

After the restart a node asked 19 neighbours for a certificate, four a tick while the first answer was on its way. Questions are now half a millisecond a seat apart. A late node also asked once a neighbour had been ahead for 0.5 s, which is usual at a gap of 2 s, and now waits for that gap. Neither gain is measured.

## Sixteen real nodes on three busy cores

`bench outages-and-restart --nodes 16 --seconds 120 --warmup 25 --rate 10`, at 0.16 core a node on a host with a load of about 100. One run each, and both timed too few blocks to pass.

| | p50; p99, s | late blocks | false |
|---|---|--:|--:|
| Before, `bc27dd53` | 1.9; 7.3 | 0 | 0 |
| After, `f5fd1f3e` | 2.7; 9.1 | 12 | 1, a late lift |

**The second is worse.** Counted from the 200, none of its breaches was at a `fresh` node. Neither mesh was `fresh` 20 s after the restart.
Sixteen simulated seats that check 20 signatures a second, with a cut, showed no steady difference in three seeds. In one span of 10 s after the heal, the large side was `stale` for 61% to 70% of the time before, and 44% to 80% after. So the host may be the cause, but that is not shown.

## What is left

- **A restarted node that was short of CPU had no links to its cell for up to 40 s.** Its dials timed out, it pulled every page three or four times, and no packets were lost. 24 networks with turns of 0.15 and 0.5 s all linked, in 11 and 18 s, so the cause is not shown. Names were a wrong guess: they came from a file.
- **At a gap of 1.5 s, `fresh` has little room.** With a transit of 0.5 s the covered time is 2.7 s old, a seat's watermark 5.5, and the mesh's 6 to 7. At 0.9 s the large side of a cut is `stale` for 8% to 43% of the time. A block holds the watermark at the covered time of when it was found, and only a new rule could shorten that.
- Dials to dead cells have no backoff. They end before any handshake, and a backoff would delay a heal.
- While any seat is silent, a node sends up to 64 small pulls a second to find a bridge. That does not grow with the mesh.
- The replay still waits for the time.
