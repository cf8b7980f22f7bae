# The second core beside the first

*Status: deleted design. Subject: the whole design.*

The second design was to cost a third of the first. **So far it does not.** It writes a fifteenth as much and needs no scratch files. Whether a wiped node comes back faster
with all 11 minutes of news has not been shown. It takes about as much CPU, and more memory. Its traffic is a third less. One run of 15 minutes at 3,000 seats has kept every promise. On real processes it is [slower](#a-hundred-real-nodes), and [330 nodes have not passed](late-mesh.md).

| step | commit | entry |
|---|---|---|
| the first design | `52a0110`; with its bugs mended, `300271d` | [the baseline](baseline.md) |
| the decision lane | `86225e7` | [the decision lane](decision-lane.md) |
| packed evidence in memory, quiet once blocked | `925444b` | [packed evidence](packed-evidence.md), [the evidence lane](evidence-lane.md) |
| cold verdicts stay in their cell | `b1cc321` | [cold verdicts](cold-verdicts.md), [untold verdicts](untold-verdicts.md) |

## In turn, on a quiet machine

    ./repmesh bench rig --nodes 3000 --seconds 150 --warmup 90 --json

Rig, 32 cores, three runs each, alternately. Each commit ran its own rig. All six kept every promise. They end before any evidence expires, so they understate memory and traffic.

| | `52a0110` | `b9aefd8f` |
|---|---|---|
| p99, ms | 722; 622; 623 | 661; 662; 689 |
| maximum | 892; 715; 721 | 735; 806; 1,131 |
| acknowledgement, p99 | 943; 930; 982 | 798; 798; 804 |
| cores | 0.97; 0.89; 0.85 | 0.79; 0.85; 0.81 |
| MiB | 407; 409; 412, and scratch files | 462; 461; 455 |
| Mbit/s in, out | 21.6, 22.4 | 13.9, 15.8 |
| items a second | 331,000 | 113,000 |

The new core is about 40 ms slower in most ten seconds, which is what the model gave for keeping cold verdicts in their cell. The gain in CPU is within the spread of the old runs.

## A hundred real nodes

    ./repmesh bench burst --nodes 100 --seed 11 --seconds 40 --warmup 70 --json

Real processes on 32 cores, which they all but fill, three runs each, alternately. All kept every promise. The first pair met a busy host.

| | `52a0110` | `92c47979` |
|---|---|---|
| p50, ms | 234; 160; 168 | 725; 589; 560 |
| p99 | 1,626; 555; 621 | 1,855; 1,487; 1,632 |
| cores, mean | 0.27; 0.25; 0.25 | 0.29; 0.30; 0.29 |

**The second core is worse here,** and nothing was traded for it.

We guessed at the compiler flags for [cold starts](cold-start.md), and were wrong. Without them, on a busier host, the p99 was 1,736, 1,591 and 1,728 ms. In turn with those, `d4c0b8cf` had 1,874 and 2,872,
and collapsed once, with missing blocks and four that counted as false. So the loss is older than the work on overload. Its cause is not known.

## Long runs

All are of the rig, `./repmesh bench rig --nodes 3000`, one run each. Costs are the worst minute's. *Usual* is the median of the p99s of each ten seconds.

| commit, options | machine | p99, usual p99, ms | cores | MiB | Mbit/s in | promises |
|---|---|---|---|---|---|---|
| *to reach* | | 1,000 | 0.35 | 512 | 10 | |
| `52a0110`, `--seconds 900`, three seeds | 8-core VMs † | 3,997; 5,794; 5,313 | 1.06; 1.12; 1.12 | 515; 588; 545, and scratch files | 27 to 31 | kept in two |
| `b70e10bb`, `--seconds 780` | the same † | 4,858 | 1.04 | 931 | 26 | **broken**: one lift took 10.6 s |
| the same, `--seconds 600`, under a flight recording | the same † | | 1.06 | 880 | 30 | **broken**, with the rig up to 15 s behind |
| `f65f4def`, `--seconds 900` | 32 cores, shared | 4,669, **681** | 0.88 | 930 | 26 | **broken**: 258 blocks and 5 lifts late |
| `c7c0201e`, `--seconds 900` | 14 cores of that machine | **844**, 699 | 0.96 | 794 | 17 | kept |
| `b70e10bb`, `--seconds 660 --zipf 0.7` | 8-core VM † | | 1.02 | 1,186 | 137 | **broken**, with the rig up to 55 s behind |
| `b70e10bb`, `--seconds 720 --flood 1000 --keep-warm` | 8-core VM † | | 1.05 | 1,416 | 95 | **broken**, with the rig up to 65 s behind |

† The rig did not keep up: it wants 7 cores, which leaves the node one. These rows tell memory and traffic, and little about time. They do not
clear the node either. Under the flood it also went stale within 20 s on the larger machine, and that has not been traced.

Both runs of 900 s on the larger machine wrote 0.77 MB/s, and that of `c7c0201e` sent 2,700 segments a second. That of `f65f4def` sent 3,400. For 880 s no ten seconds had a p99 over 1,251 ms, and two were over 1,000. All its late blocks fell in the last 20 s, when
the rig too was up to 6 s behind. Other work held the machine's load at 100 to 700, so that may be the cause; it was not shown.

| case | to reach | measured, one run each |
|---|---|---|
| wiped, until `fresh` | 15 s | 6.3 s and 12.4 s with one or two minutes of news. 19 s and 124 s with more, and the rig behind. In one run 7 blocks were missing at the end, not traced |
| a twentieth of a core, at 1,000 seats | every block within 10 s | the worst took 25 s. It recovers by itself |

## The runs that broke a promise

Each was run again. Rig, 3,000 seats, 14 cores of a shared machine, one run each, with builds and tests beside it on the same cores.

| case | cause | now |
|---|---|---|
| a twentieth of a core | [The lane was not served first](starved-node.md) | blocks within 3.7 s, lifts within 6.6 |
| 7 blocks missing after a wipe | **They were not owed.** The reference took the liars' weights from the node, where they had stood at 0.034 since it began to catch up. In the mesh they had sunk to 0.003, which left the three prefixes that the report named at 20.95 to 20.98% | the reference also goes by the peers' weights then |
| wiped, until `fresh` | Not reproduced. The slow runs had the rig behind | 6.4 s, 7.1 s, and 12.4 s with 17 minutes of news and 68,000 blocks; nothing wrong after it. In that run the evidence was **not whole 210 s later,** which fails the run: it comes in at 400,000 items a second, on one core |
| 258 late blocks, 984 s into a run | Not reproduced. Nothing happens at that time. But the core thread is 90% busy by then, so it has little to make up a stall with | no late block in 1,040 s |
| `--zipf 0.7 --seconds 240` | Not reproduced. The rig had not fitted the machine | kept; p99 1,199 ms, 1.01 cores, 526 MiB. No longer run was made |
| `--flood 1000 --keep-warm` | The core thread is full, so the node sheds logs and lives by the lane. The earlier run's staleness was not reproduced with a prompt rig | `--seconds 90`, before these changes: kept; p99 1,467 ms, 1.04 cores, 530 MiB. A longer run was stopped at 520 s, unjudged, with 1.1 GiB. The node was stale for about 100 s of it, in and around two stretches in which the rig was 15 to 25 s behind. **So a long flood is not shown** |

## Where the cost is

- **Signatures are 35% of the node's Java CPU,** evidence 19% and credibility 15%. Telling less cut the items of a long run from 275,000 a second to 150,000, and left the 4,500 pages as they were.
  Fewer pages is the one change that would cut signatures, headers (3.9 Mbit/s) and segments together.
- **Memory grows for 11 minutes,** from 370 MiB to 870. The model had 19 million live verdicts and 83,000 items a second, and up to 50,000 more for the attacks.
  [They have since been counted](steady-state.md): it is 90 million, and the 26 Mbit/s were a wave of renewals.
- **Credibility still keeps its own copy** of what it reads.

## Wrong guesses

- That the node's cost followed the items that it hears. A third as many bought a tenth, if that.
- That short runs would tell. They end before the evidence has filled memory, and before renewals begin.
- That the rig and a node fit on 8 cores.
