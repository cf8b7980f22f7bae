# No chore at all nodes at once

*Status: stands. Subject: speed.*

## The problem

Among 100 nodes on 32 cores, a calm block took 0.85 s, and the p99 of a run 2 to 7 s. All nodes get the same verdicts and outcomes, and start together. So they did the same chores in the same seconds.
The host is three quarters busy, so a chore of a tenth of a core fills it. The congested gap then jumped to 1.25 s, and took 13 s to fade.

## The result

`./repmesh bench burst --nodes 100 --seed 6203 --json` on 32 EPYC cores that ran nothing else, in turn, the older first. No earlier run had used that seed. All six kept every promise.

| | `f155936a` | `8f60f801` |
|---|---|---|
| **p99, s** | 6.78; 3.83; 4.21 | **1.55; 1.41; 1.47** |
| p50, s | 2.37; 1.46; 1.05 | 0.84; 0.85; 0.84 |
| p99 of a lift, s | 7.9; 4.1; 4.4 | 2.1; 1.6; 1.9 |
| p99 of a post, s | 6.3; 2.5; 3.3 | 1.1; 1.0; 1.0 |
| Cores of the mean node | 0.246; 0.223; 0.225 | 0.206; 0.205; 0.201 |
| Its MiB | 458; 445; 435 | 432; 432; 436 |
| Longest congested gap at one node, s | 1.25; 1.25; 1.25 | 0; 0; 0 |
| Idle | 14%; 24%; 23% | 29%; 29%; 30% |
| Stolen | 1.4%; 0; 0 | 0.1%; 0; 0 |

**The aim of 1.5 s in every run is missed by 0.05 s in one run of three, and 1 s is missed.** The gain is that of all changes between the commits, among them [trained profiles](trained-start.md) and cheaper items and scoring.

## Each change

The same command with seed 811, **one run each,** so only large differences count. Each table is of one machine. Thousandths of a core are mcore.

| | p50; p99, s | cores | idle |
|---|---|--:|--:|
| `f155936a`, and with seed 812 | 1.01; 3.35 and 0.92; 4.76 | 0.218 | 25% |
| `514f5c06`, and with seed 812 and a profiler. Half of a node was scoring | 2.26; 3.74 and 2.16; 3.84 | 0.30 | 1% |

| | p50; p99, s | cores | idle |
|---|---|--:|--:|
| `4d6c3435`, with the scoring mended | 1.02; 2.68 | 0.239 | 17% |
| and chores out of step, no unloading of code, and the quick fade | 1.02; 2.34 | 0.234 | 16% |
| **and the optimising compiler at nice 19** | 1.02; 1.73 | 0.239 | 17% |
| that, and rests of 15 ms at most, not 55 | 1.02; 2.17 | 0.253 | 10% |
| that, but with a gap of 300 ms in place of the short rests | 0.99; 2.01 | 0.251 | 12% |

| later, with trained profiles, on a host that withheld CPU | p50; p99, s | cores | the disk's threads, mcore | stolen |
|---|---|--:|--:|--:|
| Both folders synced for each claim | 1.32; 2.85 | 0.230 | 19 | 7% |
| **Claims share their syncs** | 0.92; 1.37 | 0.208 | 12 | 3% |
| and a gap of 300 ms | 1.08; 3.52 | 0.246 | 13 | 4% |

| change | commit | its own gain |
|---|---|---|
| Offsets for seals, disk searches, shelving and heap walks | `bd6eb6f3` | A seal took about a seventh more of every node for 3 s, and the worst blocks of `4d6c3435` came with it. After the burst's first 20 s, the worst p99 of 10 s fell from 2.98 to 1.31 s, together with the next row. The four offsets were not measured apart |
| No code is unloaded | `57fd6d86` | The remark pause, median and p99: from 66 and 273 ms to 1 and 13. Replaced code now stays, so its room is 128 MiB, not 96. A node had used 20 after a minute. No node has run for days like this |
| A stall's gap goes as it came | `b2bd940d` | In `CongestionTest`, with three seeds, the gap is over 400 ms for 3 s after a stall of 2 s. It was for 13 s. The real runs since have had hardly any gap, so they do not show it |
| Claims share their syncs | `c9d18d30` | The disk's threads take 11 or 12 mcore for 17 to 19. The p99 above is mostly the stolen CPU |
| The gap follows the size | `5b7e827f` | [Below](#the-gap-of-a-large-mesh) |

## Why one stall cost so long

A seat's report rose by 250 ms a second, and faded by 32, since a gap hides the shortage that called for it. That is right for a shortage, and wrong for a stall.
The report now fades as fast as it rises, down to a floor that follows it at the old slow pace. So the floor is high only after a long shortage. The test of a lasting shortage passed ten seeds of ten.

## The chores

They were found by the CPU of each thread and the core's samples, in steps of 3 s, and by reading every periodic task.

| chore | in step because of | now |
|---|---|---|
| Sealing, every 30 s | the first verdict | At an offset from the node's secret |
| The collector's walk, about every 20 s | heaps that fill alike | Each waits 0.6 to 1.2 times as long as before. They still bunch: the collector takes 4 to 18 mcore by the second |
| Shelving, every minute | the start | At a random offset, after the first |
| The search for an outcome's verdicts | its certificate | One tick, and then a pause of up to 10 s. A pass of over 10 s still runs at all nodes together. `514f5c06` already read drafts of the index, and its search hardly showed |
| Reading others' finds, every ten minutes | the mesh's time | **Left.** It took 110 mcore for a minute in the rig at 1,000, at `f155936a`. This benchmark is too short to meet it |
| Writing a segment's index | logs that began together | Left: 5% of a node for 3 s, and logs drift apart |
| Reviews of outcomes and rights, each minute; checkpoints; saves | the mesh's time, or the start | Left. None showed in the samples |
| Compiling | the same new traffic | At a low priority. **It is the largest that is left** |

## The timers

Milliseconds to the median node for the typical block, in the three last runs:

| wait | ms | what it buys |
|---|--:|---|
| The post comes | 62 to 74 | Mostly the driver's own batches |
| Its page is signed and synced | 151 to 186 | 2.5 pages a second from each seat |
| The quorum is found | 88 to 108 | Two hops, and the pages of the other accusers |
| The claim is heard | 82 to 97 | Half a turn, and two hops |
| The vote is signed | 191 to 195 | No signature of its own |
| The certificate is complete | 163 to 169 | The 60th vote, the vote's sync, and two hops |

The p99 of a calm 10 s is 1.01 to 1.15 s, or 1.3 times the p50: the verdict has just missed a page.

| option | outcome |
|---|---|
| A gap of 300 ms | The p50 fell by 30 ms for 5% more CPU, and the p99 rose in both runs |
| Shorter rests | The median node gained 30 ms for 6% more CPU, and the p99 rose |
| A vote rides on its page's sync | Not built. A claim that comes in the very turn of a page misses it, which costs 40 to 80 ms. But a page would wait for both folders, and a signed vote would be on disk before its note |
| A page at once for a verdict that nears a quorum | Not built. It would save about 0.3 s of the p99. Liars can hold any prefix at 19%, so it needs a budget, and then it lengthens the other gaps |

## The gap of a large mesh

`bench rig --nodes 3000 --traffic steady --seed 813 --warmup 40 --seconds 50 --pin CORE`, four rigs at once on 32 EPYC cores, at about `6c198811`. One run each.

| the node has | gap, ms | p50; p99, s | cores | Mbit/s in | |
|---|--:|---|--:|--:|---|
| a core | 400 | 0.89; 2.33 | 1.00 | 52 | The rig was late itself |
| | **1,000** | 1.62; 2.20 | 0.60 | 36 | |
| half a core | 400 | 1.36; 6.78 | 0.50 | 48 | Failed: it did not recover |
| | **1,000** | 1.70; 2.33 | 0.50 | 37 | Every promise kept |

So the default is now a third of a millisecond for each seat, from 400 ms up to 1 s. The typical block among 3,000 is 0.7 s later for it, and nodes with two cores may do better with `page_gap_ms = 400`.
The simulated seats ignore congestion, which counts against 400. No real mesh was run with this default for this page. A longer one [leaves the watermark no room](waiting-on-idle-cores.md#a-gap-that-is-set).

## What stands in the way

- **The burst's first 20 s.** Their p99 is 1.4 to 1.8 s. In all three last runs the compilers took 66 to 74 mcore from second 9 to 12, against 25 at the end, and the host was 10% to 12% idle. What they compile then is not traced.
- **Two waits for a page.** Even a calm p99 is 1.0 to 1.15 s, and a shorter gap needs CPU that 32 cores lack.
- **A host that withholds CPU.** With 4% to 7% stolen, two variants had a p99 of 2.9 and 3.5 s. In one of them reads of the disk rose at all nodes for 15 s, and we do not know whether as cause or effect.

## Wrong guesses

- That the rests were most of a hop. Without them a hop was hardly quicker.
- That the search of the disk was still the worst chore. The scoring had become far worse.
- That every search could wait for its offset. `LateOutcomesTest` wants a small one done at once, and it may be: only a pass that outlasts a tick pauses.
