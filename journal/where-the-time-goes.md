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
