# Where the time goes

*Status: a measurement. Subject: speed.*

The main job at the largest size that could be run, before choosing what to speed up and after each big change. [The runs](large-runs.md) has the method, and `docs/benchmark.md` defines the tables.

**[The last table](#a-thousand-nodes-after-the-speed-work-7cd0dd55) is of 1,000 nodes, like the first two. Those of [2,000 and 3,000](#two-and-three-thousand-nodes-7f1aa480) are at a lower rate.** With pages 400 ms apart a node among 3,000 wants about a core, and at most 2,048 cores can be had, of which tunnels, drivers and the kernel take a quarter. 300 nodes as crowded as 3,000 would be were already overloaded.

## The limit

| part | ms | counted as |
|---|--:|---|
| The wire | 65 | The page, the claim and the endorsements each cross once: 20 ms between the furthest regions, and 1 ms through a relay. Two syncs of 1 ms |
| Waiting for the page, and for the vote | 80 | Each node checks an item from each seat, at 40 µs. With a whole core for that, items can be 40 ms apart |
| Tallying | 1 | One prefix |
| **In all** | **150** | For 1,000 nodes with a core each. The target is 1,000 ms |

## Before: `c2103707`

`burst --nodes 1000 --warmup 100 --seconds 60 --selfish`, on 200 machines. **The typical block took 46 s and the p99 67 s, which is 450 times the limit. The mesh had collapsed,** and broke its promises of time. No node was seen wrong while it said `fresh`.

| ms from when the deciding verdict was due | typical of 234 blocks: half of the nodes | 90% | the last | slowest 1% (3): half | 90% | the last |
|---|--:|--:|--:|--:|--:|--:|
| the deciding verdict is at its node's core | 109 |  |  | - |  |  |
| its page is signed | 2238 |  |  | - |  |  |
| its page is synced and sent | 2263 |  |  | - |  |  |
| quorum found | 12988 | 23381 | 44447 | 20728 | 31868 | 65347 |
| claim heard | 12076 | 17460 | 43305 | 16725 | 23642 | 65347 |
| endorsed | 12772 | 24561 | 44447 | 17893 | 31664 | 65347 |
| endorsement signed in a heartbeat | 13180 | 24561 | 44447 | 18254 | 31664 | 65347 |
| certificate complete | 20701 | 25076 | 44447 | 28348 | 32380 | 65347 |
| `block` read by the driver | 20754 | 25118 | 44633 | 28441 | 32460 | 65866 |

Of all timed blocks, the typical took 45685 ms to the last node, and the p99 67179 ms. The typical verdict took 44907 ms to be acknowledged, and the p99 86727 ms.

| a node's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| the core's thread: computing | 56.4% | 57.8% | 62.7% | 66.5% |
| in the kernel, as to send and receive | 6.7% | 6.7% | 7.6% | 9.2% |
| waiting for a CPU | 20.5% | 19.8% | 25.8% | 39.6% |
| waiting for the disk | 0.0% | 0.0% | 0.0% | 10.7% |
| idle, waiting for timers and peers | 16.4% | 15.4% | 20.2% | 32.3% |
| all threads, in cores: computing | 0.83 | 0.857 | 0.9 | 0.943 |
| in the kernel | 0.166 | 0.167 | 0.191 | 0.227 |
| threads waiting for a CPU | 0.709 | 0.699 | 0.848 | 1.399 |
| threads waiting for the disk | 0.043 | 0 | 0.107 | 0.42 |

Cores of the mean node, by thread: core 0.617, disk 0.077, GC Thread 0.056, verify 0.053, G1 Conc 0.047, C2 CompilerThre 0.035, api 0.021, worker 0.018.

| a host's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| user | 55.7% | 57.6% | 60.4% | 64.7% |
| system | 18.0% | 18.2% | 19.8% | 22.6% |
| interrupts | 2.6% | 2.6% | 2.9% | 3.4% |
| steal | 6.6% | 3.3% | 16.4% | 61.4% |
| iowait | 0.7% | 0.7% | 0.8% | 1.1% |
| idle | 16.3% | 16.9% | 19.0% | 21.2% |
| a task waits for a CPU | 36.7% | 35.8% | 42.4% | 57.1% |
| for the disk | 2.7% | 2.3% | 3.8% | 7.6% |
| for memory | 0.0% | 0.0% | 0.0% | 0.0% |
| driver, cores | 0.173 | 0.171 | 0.196 | 0.256 |
| probe, µs | 1615.93 | 1590 | 1781 | 2269 |
| nodes | 5.1 | 5 | 5 | 8 |

| nodes most often last | of the blocks | ms behind the median node: found, claimed, certified, read | probe, µs | core computing | in the kernel | waiting for a CPU | threads on disk | own entries/s | Mbit/s in | out | struck, s | not fresh, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| sensor-100 | 35.9% | 35586, 36089, 27020, 27504 | 1983 | 24.3% | 4.4% | 39.5% | 0.099 | 177 | 27.162 | 42.666 | 0 | 60 |
| sensor-953 | 14.1% | 27474, 9111, 22707, 22735 | 1770 | 32.4% | 7.2% | 30.7% | 0.068 | 190 | 51.154 | 56.394 | 0 | 60 |
| sensor-357 | 9.8% | 22401, 25091, 17258, 17353 | 1965 | 37.1% | 6.1% | 30.0% | 0.102 | 73 | 52.896 | 54.43 | 0 | 60 |
| sensor-951 | 9.0% | 40294, 42915, 34266, 34335 | 1770 | 31.8% | 7.6% | 32.0% | 0.026 | 214 | 52.279 | 57.823 | 0 | 60 |
| sensor-356 | 9.0% | 28781, 28414, 23204, 23254 | 1965 | 41.3% | 6.7% | 29.6% | 0.318 | 194 | 61.333 | 65.556 | 0 | 60 |
| the median node |  |  | 1590 | 57.8% | 6.7% | 19.8% | 0 | 137 | 64.145 | 68.507 | 0 | 60 |

| hosts most often last | of the blocks | ms behind the median node: found, claimed, certified, read | user | system | interrupts | steal | iowait | idle | a task waits for a CPU | for the disk | for memory | driver, cores | probe, µs | nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| host 20 | 53.4% | 33462, 33884, 25146, 25473 | 21.6% | 9.6% | 1.8% | 61.4% | 0.4% | 5.2% | 57.1% | 6.2% | 0.0% | 0.256 | 1983 | 6 |
| host 129 | 26.9% | 33049, 10136, 25419, 25484 | 26.7% | 13.3% | 2.5% | 47.8% | 0.8% | 8.9% | 48.3% | 7.6% | 0.0% | 0.246 | 1770 | 5 |
| host 135 | 18.8% | 27604, 25337, 21114, 21150 | 34.2% | 14.0% | 3.0% | 39.4% | 0.7% | 8.7% | 46.6% | 7.2% | 0.0% | 0.251 | 1965 | 5 |
| host 138 | 0.9% | 26371, 3796, 21123, 21164 | 37.4% | 16.2% | 2.9% | 30.3% | 0.6% | 12.6% | 41.6% | 3.9% | 0.0% | 0.25 | 1781 | 5 |
| the median host |  |  | 57.6% | 18.2% | 2.6% | 3.3% | 0.7% | 16.9% | 35.8% | 2.3% | 0.0% | 0.171 | 1590 | 5 |

### What it says

- **The machines were busy, with work that the mesh made for itself.** The collapse began 10 s into the warm-up, at a sixth of the load: a node already took 0.9 core, and a post 2.6 s. Signatures were 45 mcore of 930, and filing verdicts 25.
- **The long tail, from 25 s to 45 s, was three machines** whose hosts withheld 39% to 61% of their CPU. They were last for 99% of the blocks. A block waits for the last node, so no work can be moved off them: a node can only need less.
- **Half the nodes waited 8 s between their own quorum and the certificate,** for the endorsements of the later nodes.
- **A page was signed 2.2 s after its post,** since slow receipts stretch the gap.

| what grew | at a node | the rig shows it |
|---|--:|---|
| Each of 20 new guests made every node ask every seat, over a link of its own | 28 questions and 18 failed dials a second | no |
| Open claims piled up, and each vote named them: counting, fetching, saving | 210 mcore, most of the collector's 110, 29 MB/s to disk, 65 Mbit/s in | no |
| Counting checkpoints in every tick | 67 mcore | no |
| Repeats for receipts, final heads and proofs | 66, 37 and 28 questions a second, in 730 forwarded messages | no |

So the order of work changed. The rig, whose simulated seats never disagree or run late, had pointed at signatures and evidence. Coordination among real peers comes first.

## After: `c96d9cdc`

The same run on as many machines, with [the cures](large-runs.md#what-changed-between-runs-4-and-5), run keys, pages 400 ms apart and trained profiles. These machines had twice the steal.
**The typical block took 6.5 s and the p99 11.4 s, which is 76 times the limit.** At the median node they took 1.4 and 3.1 s. Every post was acknowledged, and no block was missing or false. But 176 blocks and 19 lifts took over 10 s, at nodes that were not `fresh`, so the run failed.

The shares are of all timed seconds, since blocks overlap. The slowest 1% is three sampled blocks.

| ms from when the deciding verdict was due | typical of 232 blocks: half of the nodes | 90% | the last | slowest 1% (3): half | 90% | the last |
|---|--:|--:|--:|--:|--:|--:|
| the deciding verdict is at its node's core | 73 |  |  | 75 |  |  |
| its page is signed | 380 |  |  | 417 |  |  |
| its page is synced and sent | 395 |  |  | 426 |  |  |
| quorum found | 610 | 980 | 6154 | 645 | 810 | 11047 |
| claim heard | 780 | 865 | 3584 | 677 | 724 | 3801 |
| endorsed | 783 | 1069 | 6153 | 678 | 780 | 9354 |
| endorsement signed in a heartbeat | 1108 | 1455 | 6154 | 949 | 1163 | 9630 |
| certificate complete | 1467 | 1899 | 6409 | 1146 | 1360 | 11327 |
| `block` read by the driver | 1475 | 1966 | 6501 | 1154 | 1441 | 11398 |

Of all timed blocks, the typical took 6471 ms to the last node, and the p99 11429 ms. The typical verdict took 1061 ms to be acknowledged, and the p99 3105 ms.

| a node's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| the core's thread: computing | 38.8% | 37.6% | 47.6% | 61.2% |
| in the kernel, as to send and receive | 4.1% | 3.8% | 5.8% | 8.9% |
| waiting for a CPU | 9.4% | 6.9% | 21.3% | 40.9% |
| waiting for the disk | 0.0% | 0.0% | 0.0% | 0.0% |
| idle, waiting for timers and peers | 47.7% | 51.8% | 61.2% | 67.1% |
| all threads, in cores: computing | 0.523 | 0.503 | 0.651 | 0.863 |
| in the kernel | 0.086 | 0.081 | 0.118 | 0.154 |
| threads waiting for a CPU | 0.271 | 0.198 | 0.619 | 1.111 |
| threads waiting for the disk | 0.03 | 0 | 0.107 | 0.303 |

Cores of the mean node, by thread: core 0.428, worker 0.051, disk 0.033, api 0.023, GC Thread 0.022, C2 CompilerThre 0.016, G1 Conc 0.009, disk-read 0.007.

| a host's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| user | 35.2% | 33.8% | 42.3% | 57.1% |
| system | 12.6% | 12.6% | 14.1% | 15.6% |
| interrupts | 2.9% | 2.9% | 3.1% | 3.3% |
| steal | 13.3% | 10.0% | 28.8% | 45.5% |
| iowait | 0.7% | 0.7% | 0.8% | 1.4% |
| idle | 35.3% | 37.4% | 51.4% | 57.5% |
| a task waits for a CPU | 22.0% | 19.6% | 37.0% | 58.3% |
| for the disk | 2.4% | 1.8% | 4.9% | 8.0% |
| for memory | 0.0% | 0.0% | 0.0% | 0.0% |
| driver, cores | 0.185 | 0.178 | 0.234 | 0.338 |
| probe, µs | 1715.935 | 1669 | 2016 | 2836 |
| nodes | 5 | 5 | 5 | 5 |

| nodes most often last | of the blocks | ms behind the median node: found, claimed, certified, read | probe, µs | core computing | in the kernel | waiting for a CPU | threads on disk | own entries/s | Mbit/s in | out | struck, s | not fresh, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| sensor-69 | 15.9% | 4993, 1515, 3926, 4014 | 2608 | 46.0% | 5.1% | 31.0% | 0 | 137 | 20.866 | 4.726 | 0 | 3.272 |
| sensor-771 | 11.6% | 6513, 4334, 5602, 5695 | 1748 | 39.1% | 5.4% | 15.9% | 0.189 | 88 | 20.375 | 7.707 | 0 | 7.18 |
| sensor-434 | 9.1% | 5164, 1488, 4596, 4649 | 1929 | 47.3% | 5.8% | 25.6% | 0 | 329 | 22.931 | 10.716 | 0 | 1.111 |
| sensor-797 | 7.3% | 9452, 357, 9630, 9683 | 1901 | 50.8% | 6.4% | 23.6% | 0.263 | 362 | 25.679 | 8.817 | 0 | 6.385 |
| sensor-124 | 5.6% | 5514, 1073, 4811, 4905 | 1660 | 34.3% | 4.2% | 40.9% | 0 | 111 | 21.426 | 4.587 | 0 | 4.329 |
| the median node |  |  | 1670 | 37.6% | 3.8% | 6.9% | 0 | 137 | 21.403 | 24.703 | 0 | 0 |

| hosts most often last | of the blocks | ms behind the median node: found, claimed, certified, read | user | system | interrupts | steal | iowait | idle | a task waits for a CPU | for the disk | for memory | driver, cores | probe, µs | nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| host 13 | 25.9% | 4945, 1540, 3926, 4014 | 49.4% | 13.2% | 2.5% | 27.8% | 0.4% | 6.7% | 46.8% | 5.0% | 0.0% | 0.272 | 2608 | 5 |
| host 154 | 17.7% | 5321, 694, 5156, 5250 | 40.8% | 12.5% | 2.5% | 33.4% | 0.7% | 10.1% | 40.3% | 5.2% | 0.0% | 0.243 | 1929 | 5 |
| host 77 | 15.1% | 5667, 4334, 6259, 6339 | 30.1% | 11.1% | 2.3% | 38.2% | 0.8% | 17.5% | 33.1% | 4.4% | 0.0% | 0.188 | 1748 | 5 |
| host 82 | 8.2% | 9121, 357, 9386, 9436 | 42.2% | 12.7% | 2.3% | 31.4% | 0.7% | 10.6% | 39.6% | 5.7% | 0.0% | 0.264 | 1901 | 5 |
| host 24 | 5.6% | 5514, 1073, 4811, 4905 | 42.4% | 11.7% | 2.1% | 38.3% | 0.4% | 5.1% | 58.3% | 7.4% | 0.0% | 0.138 | 1660 | 5 |
| the median host |  |  | 33.8% | 12.6% | 2.9% | 10.0% | 0.7% | 37.4% | 19.6% | 1.8% | 0.0% | 0.178 | 1669 | 5 |

### What it says

- **The tail is now 70% of the time.** For the typical block 90% of the nodes are done at 2.0 s, and the last at 6.5 s.
- **The last were on slower machines.** Five of 200 were last for 72% of the blocks. Their hosts withheld 28% to 38% of the CPU, and their nodes waited for a processor 16% to 41% of the time. They had no more work than others, and had already lost their roles as relays.
- **Up to the 90%, nodes mostly wait, on timers.** The median core's thread is idle half the time. Of the median node's 1,475 ms, the page waits 307 to be signed, the claim 170, the vote 325, and the certificate 359 for the later votes.

### What stood in the way then

| obstacle | the measurement | to try |
|---|---|---|
| A node needs 0.6 core, of which 0.43 on one thread, so a machine that is 40% slower falls behind | The last nodes' threads compute or wait for a processor 60% to 82% of the time | Hearing items takes 152 mcore, of which votes 49. A late node could count votes before it tallies, or take the certificate from its cell |
| The mesh slows down though most machines have room | The congested gap was 1.0 s at the end, and the median host 37% idle. [Among 100](large-runs.md#a-hundred-nodes-on-one-machine), 29% of the CPU is idle at a p50 of 2.5 s | Find what the slowest fifth wait for. It was not traced |
| Two waits for a signed item, each half a gap | 632 ms of 1,475 | Items 40 ms apart, as in the limit, would cost ten times the CPU. An item costs about 85 µs to hear, of which its signature is a fifth |
| 3,000 nodes need about 0.9 core each, and 0.5 can be had | [The rig](page-keys.md#with-pages-400-ms-apart), which is a lower bound | A longer gap and a lower rate, or fewer signed items by design |

## Two and three thousand nodes: `7f1aa480`

[Runs 11 and 12](large-runs.md#run-11-two-thousand-nodes-with-room), once each. The limit is counted as above, with the CPU that a node had.

| | the wire | two waits for an item | the limit | the typical block | the p99 |
|---|--:|--:|--:|--:|--:|
| 2,000 nodes, 0.62 core each | 65 ms | 260 ms | 0.33 s | 5.3 s | 7.5 s, 23 times the limit |
| 3,000 nodes, 0.45 core each | 65 ms | 530 ms | 0.6 s | 32 s | 44 s, 74 times |

### 2,000 nodes, pages 1.25 s apart, 20 verdicts/s

| ms from when the deciding verdict was due | typical of 91 blocks: half of the nodes | 90% | the last | slowest 1% (1): half | 90% | the last |
|---|--:|--:|--:|--:|--:|--:|
| the deciding verdict is at its node's core | 82 |  |  | 37 |  |  |
| its page is signed | 698 |  |  | 944 |  |  |
| its page is synced and sent | 718 |  |  | 1002 |  |  |
| quorum found | 964 | 1193 | 5127 | 934 | 1088 | 7010 |
| claim heard | 1455 | 1575 | 2369 | 1464 | 1619 | 2365 |
| endorsed | 1460 | 1699 | 5194 | 1466 | 1690 | 7010 |
| endorsement signed in a heartbeat | 2147 | 2699 | 5194 | 2171 | 2718 | 7010 |
| certificate complete | 3183 | 3263 | 5260 | 3248 | 3323 | 7010 |
| `block` read by the driver | 3195 | 3285 | 5332 | 3255 | 3352 | 7014 |

Of all timed blocks, the typical took 5345 ms to the last node, and the p99 7458 ms. The typical verdict took 1484 ms to be acknowledged, and the p99 2795 ms.

| a node's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| the core's thread: computing | 30.3% | 29.7% | 34.4% | 48.2% |
| in the kernel, as to send and receive | 3.0% | 2.8% | 3.9% | 7.4% |
| waiting for a CPU | 15.9% | 12.9% | 32.5% | 49.4% |
| waiting for the disk | 0.0% | 0.0% | 0.0% | 0.0% |
| idle, waiting for timers and peers | 50.9% | 54.5% | 64.1% | 70.8% |
| all threads, in cores: computing | 0.4 | 0.388 | 0.46 | 0.657 |
| in the kernel | 0.065 | 0.063 | 0.084 | 0.124 |
| threads waiting for a CPU | 0.384 | 0.311 | 0.766 | 1.232 |
| threads waiting for the disk | 0.02 | 0 | 0.093 | 0.385 |

Cores of the mean node, by thread: core 0.332, disk 0.033, GC Thread 0.027, worker 0.017, api 0.014, G1 Conc 0.011, C2 CompilerThre 0.01, disk-read 0.006.

| a host's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| user | 48.0% | 46.7% | 55.2% | 69.1% |
| system | 15.5% | 15.4% | 17.4% | 20.1% |
| interrupts | 3.0% | 3.0% | 3.2% | 3.7% |
| steal | 5.1% | 3.1% | 11.5% | 28.2% |
| iowait | 0.8% | 0.8% | 0.9% | 1.2% |
| idle | 27.6% | 28.9% | 38.7% | 44.7% |
| a task waits for a CPU | 34.5% | 32.3% | 51.5% | 66.3% |
| for the disk | 2.7% | 2.4% | 4.2% | 10.7% |
| for memory | 0.0% | 0.0% | 0.0% | 0.0% |
| driver, cores | 0.167 | 0.163 | 0.197 | 0.269 |
| probe, µs | 1658.04 | 1616 | 1900 | 2269 |
| nodes | 8.811 | 9 | 9 | 9 |

| nodes most often last | of the blocks | ms behind the median node: found, claimed, certified, read | probe, µs | core computing | in the kernel | waiting for a CPU | threads on disk | own entries/s | Mbit/s in | out | struck, s | not fresh, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| sensor-309 | 14.3% | 4661, 430, 2655, 2861 | 1900 | 27.6% | 3.6% | 45.3% | 0.231 | 19 | 14.719 | 13.827 | 0 | 5.927 |
| sensor-308 | 13.2% | 4371, 85, 2141, 2229 | 1900 | 27.7% | 3.0% | 46.1% | 0.24 | 47 | 14.25 | 13.005 | 0 | 2.323 |
| sensor-689 | 9.9% | 4637, 611, 2000, 2069 | 2000 | 32.0% | 4.2% | 47.2% | 0 | 25 | 14.72 | 8.917 | 0 | 3.575 |
| sensor-686 | 5.5% | 3868, 11, 1751, 1758 | 2000 | 29.7% | 4.4% | 45.1% | 0.105 | 16 | 14.023 | 6.673 | 0 | 0 |
| sensor-982 | 4.4% | 781, 118, 2722, 2895 | 1864 | 31.5% | 4.3% | 45.5% | 0.026 | 23 | 20.335 | 3.92 | 0 | 0 |
| the median node |  |  | 1615 | 29.7% | 2.8% | 12.9% | 0 | 24 | 15.101 | 16.636 | 0 | 0 |

| hosts most often last | of the blocks | ms behind the median node: found, claimed, certified, read | user | system | interrupts | steal | iowait | idle | a task waits for a CPU | for the disk | for memory | driver, cores | probe, µs | nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| h38 | 41.8% | 4425, 247, 2458, 2459 | 47.5% | 15.3% | 2.8% | 28.2% | 0.5% | 5.6% | 62.6% | 10.7% | 0.0% | 0.203 | 1900 | 9 |
| h148 | 18.7% | 4126, 135, 1831, 2069 | 52.8% | 17.9% | 2.9% | 19.8% | 0.4% | 6.1% | 64.0% | 6.8% | 0.0% | 0.257 | 2000 | 9 |
| h199 | 13.2% | 1052, 41, 1835, 1837 | 55.2% | 16.5% | 2.5% | 19.6% | 0.4% | 6.0% | 63.7% | 5.9% | 0.0% | 0.226 | 1864 | 9 |
| h213 | 8.8% | 1479, 2, 1185, 1308 | 48.4% | 16.4% | 2.7% | 24.9% | 0.5% | 7.1% | 61.3% | 6.6% | 0.0% | 0.165 | 1743 | 9 |
| h54 | 5.5% | 3864, 73, 1537, 1550 | 54.8% | 17.6% | 2.8% | 16.8% | 0.5% | 7.5% | 60.8% | 5.7% | 0.0% | 0.165 | 1609 | 9 |
| the median host |  |  | 46.7% | 15.4% | 3.0% | 3.1% | 0.8% | 28.9% | 32.3% | 2.4% | 0.0% | 0.163 | 1616 | 9 |

- **Up to the 90%, nodes wait on timers.** The core's thread is idle half the time. Of the median node's 3.2 s, the page waits 0.6 s to be signed, the claim 0.5, the vote 0.7, and the certificate 1.0 for the later votes.
- **The tail is 2 s, or 38% of the time,** where it was 70% among 1,000. The last nodes were on hosts with 17% to 28% of their CPU withheld. They were 4 s behind with their own tally, and 2 s with the certificate, since they now [hear votes first](votes-first.md).

### 3,000 nodes, pages 1.5 s apart, 10 verdicts/s

| ms from when the deciding verdict was due | typical of 80 blocks: half of the nodes | 90% | the last | slowest 1% (1): half | 90% | the last |
|---|--:|--:|--:|--:|--:|--:|
| the deciding verdict is at its node's core | 336 |  |  | - |  |  |
| its page is signed | 2064 |  |  | - |  |  |
| its page is synced and sent | 2069 |  |  | - |  |  |
| quorum found | 4185 | 12995 | 31807 | 4880 | 17973 | 41171 |
| claim heard | 5897 | 7550 | 22050 | 9645 | 10740 | 22657 |
| endorsed | 6021 | 15759 | 31807 | 9746 | 17916 | 41171 |
| endorsement signed in a heartbeat | 7621 | 15759 | 31807 | 11023 | 17916 | 41171 |
| certificate complete | 11027 | 16279 | 31807 | 14989 | 18217 | 41171 |
| `block` read by the driver | 11087 | 16475 | 32159 | 15165 | 18392 | 42499 |

Of all timed blocks, the typical took 32446 ms to the last node, and the p99 44339 ms. The typical verdict took 13502 ms to be acknowledged, and the p99 29802 ms.

| a node's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| the core's thread: computing | 26.3% | 26.6% | 28.5% | 34.7% |
| in the kernel, as to send and receive | 3.2% | 3.2% | 3.7% | 5.0% |
| waiting for a CPU | 49.0% | 51.8% | 58.2% | 66.7% |
| waiting for the disk | 0.0% | 0.0% | 0.0% | 0.0% |
| idle, waiting for timers and peers | 21.5% | 18.3% | 33.3% | 43.9% |
| all threads, in cores: computing | 0.377 | 0.376 | 0.406 | 0.498 |
| in the kernel | 0.073 | 0.072 | 0.081 | 0.106 |
| threads waiting for a CPU | 1.214 | 1.258 | 1.494 | 1.846 |
| threads waiting for the disk | 0.033 | 0 | 0.105 | 0.535 |

Cores of the mean node, by thread: core 0.295, disk 0.033, GC Thread 0.029, C2 CompilerThre 0.025, worker 0.013, G1 Conc 0.013, api 0.01, C1 CompilerThre 0.008.

| a host's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| user | 62.5% | 63.1% | 66.5% | 68.7% |
| system | 20.5% | 20.5% | 21.7% | 24.0% |
| interrupts | 3.4% | 3.4% | 3.7% | 4.1% |
| steal | 5.9% | 4.6% | 11.6% | 33.3% |
| iowait | 0.6% | 0.5% | 0.7% | 1.0% |
| idle | 7.2% | 6.0% | 12.5% | 20.6% |
| a task waits for a CPU | 69.8% | 71.6% | 76.4% | 78.7% |
| for the disk | 5.0% | 4.5% | 7.0% | 12.7% |
| for memory | 0.0% | 0.0% | 0.0% | 0.0% |
| driver, cores | 0.263 | 0.258 | 0.311 | 0.433 |
| probe, µs | 1742.008 | 1717 | 1993 | 2545 |
| nodes | 12 | 12 | 13 | 13 |

| nodes most often last | of the blocks | ms behind the median node: found, claimed, certified, read | probe, µs | core computing | in the kernel | waiting for a CPU | threads on disk | own entries/s | Mbit/s in | out | struck, s | not fresh, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| sensor-1684 | 41.2% | 28227, 7267, 21612, 22884 | 2230 | 16.3% | 3.2% | 64.3% | 0 | 17 | 18.462 | 7.373 | 0 | 60 |
| sensor-1687 | 27.5% | 28877, 6220, 22108, 22145 | 2230 | 15.4% | 2.5% | 61.1% | 0.416 | 17 | 19.786 | 6.211 | 0 | 60 |
| sensor-1686 | 8.8% | 24316, 6746, 18237, 18338 | 2230 | 16.4% | 2.9% | 62.2% | 0 | 26 | 19.076 | 4.752 | 0 | 60 |
| sensor-1694 | 6.2% | 24526, 6238, 17114, 17342 | 2230 | 15.9% | 2.9% | 65.4% | 0.045 | 16 | 18.198 | 3.998 | 0 | 60 |
| sensor-1692 | 5.0% | 25513, 9779, 17735, 18270 | 2230 | 15.1% | 3.1% | 63.0% | 0 | 49 | 17.813 | 6.315 | 0 | 60 |
| the median node |  |  | 1716 | 26.6% | 3.2% | 51.8% | 0 | 18 | 19.603 | 21.042 | 0 | 60 |

| hosts most often last | of the blocks | ms behind the median node: found, claimed, certified, read | user | system | interrupts | steal | iowait | idle | a task waits for a CPU | for the disk | for memory | driver, cores | probe, µs | nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| h237 | 98.8% | 28227, 6238, 20344, 20576 | 44.2% | 17.6% | 2.9% | 31.5% | 0.3% | 3.5% | 74.9% | 7.3% | 0.0% | 0.34 | 2230 | 13 |
| h189 | 1.2% | 21667, 10053, 15348, 15794 | 62.9% | 19.4% | 3.2% | 10.8% | 0.4% | 3.3% | 75.7% | 6.9% | 0.0% | 0.358 | 2303 | 12 |
| the median host |  |  | 63.1% | 20.5% | 3.4% | 4.6% | 0.5% | 6.0% | 71.6% | 4.5% | 0.0% | 0.258 | 1717 | 12 |

- **The machines were full.** The core's thread computed 30% of the time, and waited for a processor 52%. Nodes got 5.4 of a machine's 8 cores. The tunnels, the kernel, the driver and the hypervisor took most of the rest.
- **The tail, from 16 s to 32 s, was one machine,** with 13 nodes and 32% of its CPU withheld.
- Of a node's 452 mcore, hearing relayed items took 88, ticks 62, the collector 45, the compilers 33 and the disk 29. Signatures were 18. In the load's first 55 s the compilers took 102.

### What stands in the way

| obstacle | the measurement | to try |
|---|---|---|
| Every node hears an item from every seat in each gap, and that costs about 250 µs with all that follows from it. The limit counts 40 | 0.46 core for 1,580 items and 51,000 verdicts a second. The profile is flat: signatures are 5% of it, and no other part but hearing items has 15% | Fewer items by design: one aggregate of a cell's votes and pages. Tuning gained about a fifth in [the rig](cost-among-3000.md), where half was needed |
| The gap cannot grow past 1.5 s, and a block takes over two gaps | The watermark is 6 to 7 s old at 1.25 s, and may be 9.5 | A shorter chain from a page to the watermark |
| The first load costs a third more than the steady one | 0.63 core against 0.46 among 2,000, and nearly all `stale` for some seconds | Compile before the load; settle guests in batches |
| A late mesh saves less than it should | Among 3,000 it heard half the items for the same CPU, held 250 links, and took the second path for its posts | Receipts in the heartbeat, which would end their route |
| 2,048 cores leave a node 0.45, and some hosts far less | The tables above | More machines: 3,000 nodes at this rate need about 3,000 cores |

## Five hundred nodes after the fixes: `514f5c06`

[Run 15](large-runs.md#run-15-five-hundred-nodes-after-the-fixes), seed 2027, on 72 machines, with trained profiles. The limit is 65 ms for the wire and 40 for two waits for an item: about 0.11 s.
**The typical block took 4.6 s and the p99 9.7 s, which is 90 times the limit.** Seven blocks and two lifts took over 10 s, at one `stale` node, so the run failed.

| ms from when the deciding verdict was due | typical of 213 blocks: half of the nodes | 90% | the last | slowest 1% (3): half | 90% | the last |
|---|--:|--:|--:|--:|--:|--:|
| the deciding verdict is at its node's core | 88 |  |  | 116 |  |  |
| its page is signed | 289 |  |  | 295 |  |  |
| its page is synced and sent | 302 |  |  | 307 |  |  |
| quorum found | 565 | 826 | 4703 | 714 | 998 | 9623 |
| claim heard | 802 | 931 | 2023 | 782 | 950 | 2717 |
| endorsed | 804 | 974 | 4602 | 789 | 974 | 9623 |
| endorsement signed in a heartbeat | 1050 | 1280 | 4602 | 1050 | 1299 | 9623 |
| certificate complete | 1431 | 1580 | 4703 | 1405 | 1541 | 9623 |
| `block` read by the driver | 1448 | 1622 | 4755 | 1418 | 1572 | 9861 |

Of all timed blocks, the typical took 4646 ms to the last node, and the p99 9709 ms. The typical verdict took 1256 ms to be acknowledged, and the p99 2733 ms.

| a node's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| the core's thread: computing | 48.8% | 49.3% | 54.5% | 58.0% |
| in the kernel, as to send and receive | 4.6% | 4.6% | 5.2% | 6.0% |
| waiting for a CPU | 24.0% | 22.9% | 36.9% | 46.1% |
| waiting for the disk | 0.0% | 0.0% | 0.0% | 0.0% |
| idle, waiting for timers and peers | 22.7% | 21.0% | 35.5% | 41.8% |
| all threads, in cores: computing | 0.602 | 0.603 | 0.666 | 0.739 |
| in the kernel | 0.086 | 0.086 | 0.097 | 0.11 |
| threads waiting for a CPU | 0.582 | 0.542 | 0.918 | 1.426 |
| threads waiting for the disk | 0.188 | 0.152 | 0.392 | 0.929 |

Cores of the mean node, by thread: core 0.535, disk 0.028, C2 CompilerThre 0.027, api 0.023, GC Thread 0.02, worker 0.018, disk-read 0.01, G1 Conc 0.008.

| a host's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| user | 56.4% | 56.1% | 63.8% | 72.7% |
| system | 14.2% | 14.1% | 15.3% | 17.8% |
| interrupts | 2.7% | 2.7% | 2.9% | 3.4% |
| steal | 9.2% | 5.9% | 22.9% | 43.2% |
| iowait | 1.2% | 1.2% | 1.5% | 2.0% |
| idle | 16.3% | 16.1% | 25.8% | 33.9% |
| a task waits for a CPU | 39.4% | 38.4% | 52.5% | 59.4% |
| for the disk | 8.8% | 7.5% | 14.8% | 21.0% |
| for memory | 0.0% | 0.0% | 0.0% | 0.0% |
| driver, cores | 0.197 | 0.193 | 0.24 | 0.303 |
| probe, µs | 1719.667 | 1658 | 1990 | 2591 |
| nodes | 6.944 | 7 | 7 | 8 |

| nodes most often last | of the blocks | ms behind the median node: found, claimed, certified, read | probe, µs | core computing | in the kernel | waiting for a CPU | threads on disk | own entries/s | Mbit/s in | out | struck, s | not fresh, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| sensor-356 | 31.0% | 4988, 1765, 4014, 4198 | 2034 | 28.2% | 4.1% | 46.1% | 0.311 | 463 | 10.868 | 3.291 | 0 | 4.423 |
| sensor-357 | 29.6% | 4370, 914, 3212, 3249 | 2034 | 29.5% | 4.1% | 43.4% | 0.619 | 59 | 11.706 | 5.723 | 0 | 1.132 |
| sensor-355 | 7.5% | 4954, 728, 4096, 4208 | 2034 | 25.6% | 4.5% | 45.1% | 0.595 | 91 | 13.143 | 2.915 | 0 | 0 |
| sensor-358 | 6.6% | 2717, 784, 1956, 2001 | 2034 | 28.8% | 4.6% | 43.2% | 0.929 | 76 | 10.858 | 3.009 | 0 | 1.182 |
| sensor-354 | 5.6% | 2594, 143, 1964, 2039 | 2034 | 29.9% | 4.2% | 43.2% | 0.611 | 149 | 12.175 | 3.36 | 0 | 0 |
| the median node |  |  | 1674 | 49.3% | 4.6% | 22.9% | 0.152 | 127 | 15.662 | 16.254 | 0 | 0 |

| hosts most often last | of the blocks | ms behind the median node: found, claimed, certified, read | user | system | interrupts | steal | iowait | idle | a task waits for a CPU | for the disk | for memory | driver, cores | probe, µs | nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| host 70 | 82.2% | 4617, 1123, 3418, 3616 | 36.1% | 12.1% | 2.2% | 43.2% | 1.2% | 5.2% | 59.4% | 21.0% | 0.0% | 0.303 | 2034 | 7 |
| host 25 | 3.3% | 187, 115, 493, 662 | 66.5% | 16.4% | 3.0% | 4.0% | 1.0% | 9.2% | 56.6% | 10.4% | 0.0% | 0.268 | 2040 | 8 |
| host 67 | 2.8% | 1289, 151, 720, 732 | 41.9% | 12.7% | 2.1% | 34.8% | 1.4% | 7.1% | 53.6% | 18.7% | 0.0% | 0.217 | 1711 | 7 |
| host 37 | 2.8% | 117, 35, 609, 611 | 54.1% | 15.0% | 2.6% | 21.3% | 1.2% | 5.9% | 55.2% | 18.4% | 0.0% | 0.219 | 1847 | 8 |
| host 17 | 2.3% | 1103, 54, 705, 731 | 54.8% | 16.6% | 2.8% | 16.3% | 1.3% | 8.2% | 52.7% | 15.2% | 0.0% | 0.267 | 2117 | 7 |
| the median host |  |  | 56.1% | 14.1% | 2.7% | 5.9% | 1.2% | 16.1% | 38.4% | 7.5% | 0.0% | 0.193 | 1658 | 7 |

- **Up to the 90%, the machines were busy, with a regression.** A node took 0.69 core, where run 5's took 0.33 at a longer gap. Of a profile's 617 mcore, 196 went to working out single confirmers' opinions again and again, which the fixes for liars had made dearer. Hearing relayed items took 85, and ticks 57.
- **The tail is two thirds of the time, and was one machine.** Its host withheld 43% of the CPU, and it was last for 82% of the blocks. Its nodes heard a claim after 2 s, but had the certificate no sooner than their own tally.

## A thousand nodes after the speed work: `7cd0dd55`

[Run 17](large-runs.md#runs-16-and-17-after-the-speed-work), seed 9173, on 200 machines and the defaults. **Every promise was kept. The typical block took 2.2 s and the p99 8.8 s, which is 59 times [the limit](#the-limit) of 0.15 s.** At the median node they took 1.0 and 1.6 s, and at 99% of the nodes 1.4 and 2.4 s.

| ms from when the deciding verdict was due | typical of 222 blocks: half of the nodes | 90% | the last | slowest 1% (3): half | 90% | the last |
|---|--:|--:|--:|--:|--:|--:|
| the deciding verdict is at its node's core | 65 |  |  | 46 |  |  |
| its page is signed | 266 |  |  | 417 |  |  |
| its page is synced and sent | 280 |  |  | 435 |  |  |
| quorum found | 432 | 541 | 2081 | 603 | 1376 | 8407 |
| claim heard | 540 | 587 | 1015 | 817 | 883 | 2556 |
| endorsed | 541 | 628 | 2081 | 819 | 1192 | 8407 |
| endorsement signed in a heartbeat | 771 | 955 | 2081 | 1067 | 1351 | 8407 |
| certificate complete | 986 | 1020 | 2112 | 1369 | 1505 | 8407 |
| `block` read by the driver | 992 | 1034 | 2150 | 1381 | 1541 | 8506 |

Of all timed blocks, the typical took 2151 ms to the last node, and the p99 8800 ms. The typical verdict took 784 ms to be acknowledged, and the p99 1717 ms.

| a node's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| the core's thread: computing | 38.9% | 37.6% | 45.0% | 57.2% |
| in the kernel, as to send and receive | 4.5% | 4.3% | 5.8% | 8.1% |
| waiting for a CPU | 9.0% | 6.3% | 20.1% | 35.2% |
| waiting for the disk | 0.0% | 0.0% | 0.0% | 0.0% |
| idle, waiting for timers and peers | 47.6% | 50.9% | 58.8% | 64.9% |
| all threads, in cores: computing | 0.544 | 0.527 | 0.642 | 0.798 |
| in the kernel | 0.095 | 0.092 | 0.116 | 0.15 |
| threads waiting for a CPU | 0.273 | 0.19 | 0.585 | 1.178 |
| threads waiting for the disk | 0.097 | 0.068 | 0.251 | 0.764 |

Cores of the mean node, by thread: core 0.435, worker 0.042, C2 CompilerThre 0.036, disk 0.035, api 0.024, GC Thread 0.019, disk-read 0.017, G1 Conc 0.013.

| a host's time | mean | median | p90 | max |
|---|--:|--:|--:|--:|
| user | 37.5% | 36.3% | 45.7% | 54.4% |
| system | 14.9% | 14.8% | 16.5% | 18.5% |
| interrupts | 3.0% | 3.0% | 3.2% | 3.6% |
| steal | 5.6% | 2.3% | 15.5% | 46.2% |
| iowait | 1.6% | 1.6% | 1.9% | 2.7% |
| idle | 37.4% | 39.8% | 48.4% | 59.7% |
| a task waits for a CPU | 22.1% | 19.4% | 34.8% | 51.6% |
| for the disk | 4.6% | 3.5% | 9.4% | 17.5% |
| for memory | 0.0% | 0.0% | 0.0% | 0.0% |
| driver, cores | 0.168 | 0.162 | 0.21 | 0.261 |
| probe, µs | 1604.51 | 1564 | 1824 | 2369 |
| nodes | 5 | 5 | 5 | 6 |

| nodes most often last | of the blocks | ms behind the median node: found, claimed, certified, read | probe, µs | core computing | in the kernel | waiting for a CPU | threads on disk | own entries/s | Mbit/s in | out | struck, s | not fresh, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| sensor-466 | 13.1% | 1943, 17, 3099, 3178 | 1858 | 41.3% | 7.1% | 31.0% | 0.161 | 118 | 41.299 | 8.315 | 0 | 1.081 |
| sensor-366 | 8.6% | 2131, 204, 1521, 1610 | 1722 | 32.0% | 6.4% | 35.2% | 0.667 | 165 | 34.72 | 8.918 | 0 | 0 |
| sensor-167 | 6.3% | 1936, 36, 1376, 1397 | 1798 | 37.2% | 6.7% | 30.3% | 0.59 | 117 | 36.098 | 12.751 | 0 | 0 |
| sensor-904 | 5.4% | 1541, 122, 1003, 1037 | 1931 | 42.1% | 7.3% | 29.7% | 0.339 | 213 | 37.698 | 11.378 | 0 | 0 |
| sensor-363 | 5.0% | 2013, 312, 1383, 1399 | 1722 | 34.6% | 7.3% | 31.4% | 0.414 | 125 | 34.644 | 10.221 | 0 | 0 |
| the median node |  |  | 1565 | 37.6% | 4.3% | 6.3% | 0.068 | 129 | 26.826 | 29.006 | 0 | 0 |

| hosts most often last | of the blocks | ms behind the median node: found, claimed, certified, read | user | system | interrupts | steal | iowait | idle | a task waits for a CPU | for the disk | for memory | driver, cores | probe, µs | nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| host 139 | 21.6% | 2009, 204, 1383, 1399 | 29.0% | 12.6% | 2.4% | 46.2% | 1.3% | 8.5% | 51.6% | 14.0% | 0.0% | 0.21 | 1722 | 5 |
| host 37 | 16.7% | 1510, 44, 1037, 1040 | 31.8% | 12.5% | 2.3% | 44.2% | 1.6% | 7.5% | 49.0% | 17.5% | 0.0% | 0.221 | 1798 | 5 |
| host 162 | 16.2% | 2079, 18, 2100, 2172 | 41.2% | 15.5% | 2.8% | 29.0% | 1.4% | 10.0% | 47.9% | 13.3% | 0.0% | 0.254 | 1858 | 5 |
| host 122 | 10.8% | 1543, 115, 1003, 1037 | 40.5% | 15.2% | 2.9% | 30.7% | 1.4% | 9.4% | 48.2% | 13.3% | 0.0% | 0.207 | 1931 | 5 |
| host 22 | 9.9% | 1502, 48, 965, 963 | 29.8% | 13.0% | 2.6% | 45.2% | 1.2% | 8.3% | 50.0% | 13.9% | 0.0% | 0.201 | 1702 | 5 |
| the median host |  |  | 36.3% | 14.8% | 3.0% | 2.3% | 1.6% | 39.8% | 19.4% | 3.5% | 0.0% | 0.162 | 1564 | 5 |

| timed seconds | 0 | 10 | 20 | 30 | 40 | 50 |
|---|--:|--:|--:|--:|--:|--:|
| p50; p99 of the next ten, s | 3.6; 9.3 | 2.3; 4.6 | 2.4; 4.5 | 1.9; 2.7 | 2.0; 3.9 | 1.8; 2.7 |

- **Up to the 90%, nodes wait on timers.** The median core's thread is idle half the time. Of the median node's 992 ms, the page waits 201 to be signed, the vote 230, and the certificate 215 for the later votes. Relaying and tallying take 152, and the claim 108. Congestion lengthened no gap beyond its 400 ms at the median node.
- **The tail is half of the typical block's time, and five sixths of the p99.** Five machines of 200 were last for 75% of the blocks. Their hosts withheld 29% to 46% of the CPU.
- **The p99 was set in the burst's first ten seconds,** when three of those hosts withheld 45% to 50%. It came within a second of breaking the promise: the slowest block took 9.5 s, and the slowest lift 9.4. The three late nodes whose metrics were read asked for certificates once or twice a second then. **Why the answers did not help for 7 s is not traced:** none of them had a profiler, and metrics were 10 s apart.
- **A node is no cheaper than at `c96d9cdc`:** 0.64 core against 0.61. But that mesh had stretched its gap to as much as 1 s, and this one heard 2,355 pages a second.
- These machines had 5.6% of their CPU withheld, and those of `c96d9cdc` 13.3%. That explains part of the gain. [Run 16](large-runs.md#runs-16-and-17-after-the-speed-work) passed among 500 with 16%.

Of a profile's 590 mcore, from seven nodes:

| part | mcore |
|---|--:|
| Hearing relayed items: of which signatures 32, and counting votes 24 | 141 |
| Other frames: of which answering for finds and proofs 27 | 81 |
| Ticks | 55 |
| Tallying and scoring, and filing on the worker | 88 |
| The sockets and TLS | 37 |
| The disk | 39 |
| The collector | 34 |
| The optimising compiler | 36 |
| All else | 79 |

### The aims, and what stands in the way

| aim | reached | in the way |
|---|---|---|
| 100 nodes on 32 cores: 1.5 s in every run | 1.55; 1.41; 1.47, [against 6.78; 3.83; 4.21](chores.md#the-result) | All nodes compile in the burst's first 20 s. Later the p99 is 1.0 to 1.15 |
| A node among 1,000 on 0.25 core: 3 s | Blocks 2.2 to 4.0, lifts 2.6 to 3.7, [in four runs](certificates-ahead.md) | It asks only once it is 1.5 s late. Asking sooner took the CPU that a node needs to catch up |
| On 0.1 core: 10 s | 6.5; 7.8; 21 | In the third, the node dialled all its links again, probably after one turn of over 5 s |
| A node among 3,000 at half the CPU | [62% of it](#one-node-among-3000-after-12-minutes), with every promise kept. Most of that is the longer gap, which doubles the typical block's time | An item is [only 10% to 20% cheaper](cost-of-an-item.md). It waits for memory, the kernel and RSA |
| 1,000 real nodes: 3 s | 8.8 s, with every promise kept | The slowest 1% of the nodes. Without them it is 2.4 s |
| Twice the limit | The median node takes 6.6 times it | Three waits for a signed item, each about half a gap. Among 100, a gap of 300 ms [raised the p99](chores.md), since it takes more CPU |

## One node among 3,000, after 12 minutes

`bench rig --nodes 3000 --warmup 40 --seconds 680 --seed 5531`, on the defaults. One run each, side by side on 16 EPYC cores each. Both kept every promise. The older one's rig ran late, which counts against its node.

| | `f155936a`, pages 400 ms apart | `b7c8a738`, 1 s apart |
|---|---|---|
| Cores: the mean; the worst minute; the twelfth | 1.02; 1.16; 1.15 | 0.63; 0.77; 0.61 |
| Blocks: p50; p99, s | 0.82; 1.89 | 1.64; 2.37 |
| Lifts: p50; p99, s | 1.25; 2.42 | 2.15; 3.33 |
| Peak MiB, still growing | 3,195 | 2,883 |
| Mbit/s in, in the worst minute | 58 | 38 |

**Half the CPU is missed, and a node that has the CPU blocks later than before.** The longer gap is for the slowest node: held to half a core, the rig's had a p99 of 2.3 s with it, and [6.8 s without](chores.md). No real mesh has run with this default, which applies above 1,200 seats.
