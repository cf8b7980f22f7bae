# Where the time goes

The main job at the largest size that could be run, before choosing what to speed up and after each big change. [The runs](large-runs.md) has the method, and `docs/benchmark.md` defines the tables.

**The size is 1,000 nodes, and not 3,000.** A node wants over a core, and at most 2,048 cores can be had, of which tunnels, drivers and the kernel take a quarter. 300 nodes as crowded as 3,000 would be were already overloaded.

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

### What stands in the way

| obstacle | the measurement | to try |
|---|---|---|
| A node needs 0.6 core, of which 0.43 on one thread, so a machine that is 40% slower falls behind | The last nodes' threads compute or wait for a processor 60% to 82% of the time | Hearing items takes 152 mcore, of which votes 49. A late node could count votes before it tallies, or take the certificate from its cell |
| The mesh slows down though most machines have room | The congested gap was 1.0 s at the end, and the median host 37% idle. [Among 100](large-runs.md#a-hundred-nodes-on-one-machine), 29% of the CPU is idle at a p50 of 2.5 s | Find what the slowest fifth wait for. It was not traced |
| Two waits for a signed item, each half a gap | 632 ms of 1,475 | Items 40 ms apart, as in the limit, would cost ten times the CPU. An item costs about 85 µs to hear, of which its signature is a fifth |
| 3,000 nodes need about 0.9 core each, and 0.5 can be had | [The rig](page-keys.md#with-pages-400-ms-apart), which is a lower bound | A longer gap and a lower rate, or fewer signed items by design |
