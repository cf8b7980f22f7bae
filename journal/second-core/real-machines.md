# On real machines

[benchmark.md](../../docs/benchmark.md#over-many-hosts) and [cluster.md](../../docs/testing.md#a-local-cluster) say how to lay a mesh out
over hosts. These runs used 8-core virtual machines with 32 GiB. Their processors differ by up to a
factor of 1.6, and their network runs through tunnels that use the same cores.

## Power loss, a destroyed machine, and wrong clocks

Real processes: 28 nodes on 7 machines of 4 cores at 150 verdicts/s each, the core of `91620d6`. The
checker ran on an eighth:

    ./repmesh check load mesh --seconds 240 --patience 10 --may-lose 4 --json

| about, s | fault |
|---|---|
| 50 | All 7 machines lose power at once, with every write that was not synced. The nodes start 5 s later |
| 100 | One machine's clock is set 10 minutes ahead, and another's 10 minutes back |
| 130 | One machine is destroyed, with its 4 nodes and their disks |
| 170 | The other 6 lose power at once, and start again, two of them with the wrong clocks |

Every promise that the run tested was kept. 900,148 entries were acknowledged, and none was lost,
altered or logged twice. No node forked, and no two disagreed on a block. No node was cut off for 30 s,
so the run says nothing of promise 4. The try before it stopped at the first fault: the launcher had not synced
`cluster.json`, and could not start the nodes again. That is mended. With 32 nodes, the run passed on `b8255e6` and `0c2cc21`.

## The second core: 330 nodes

It has **not passed yet.** On 30 machines, with a site failing, the p99 was 9.1 s and promise 2 was broken. On 20 it stays stale for as long as the load lasts. [The journal](../late-mesh.md) has the runs.
A host's part is about 0.4 MB for four minutes, and 0.4 MB more for each node of it that restarts. All that follows is from the first core.

## 300 and 1,000 nodes

Real processes at `0c2cc21` unless stated, one run each: 150 verdicts/s a node, the burst, and 10% colluders, half of whom
also delay what they relay. Machines were 10 to 30 ms apart, there and back, also within a site. The drivers
compared clocks by UDP round trips, to within 51, 29, 50 and 34 ms. The warm-up was 100 s.

    ./repmesh bench drive SCENARIO --nodes N --seconds S ...     # on each host, then bench merge

| nodes, machines | scenario | timed, s | p50, p99, max ms | missing, late, false | acknowledged, p99, ms | cores, mean (worst) | MiB, worst | Mbit/s in, out: mean (worst) |
|---|---|---|---|---|---|---|---|---|
| 300, 38 | `burst` | 720 | 228, **397**, 525 | 0, 0, 0 | 498 | 0.31 (0.40) | 457 | 6.8, 6.8 (8.0, 11) |
| 300, 38 | `crash-at-peak` | 120 | 253, **2,827**, 3,626 | 0, 0, 0 | 1,002 | 0.32 (0.52) | 485 | 5.9, 6.3 (10, 10) |
| 300, 38, on `91620d6` | `crash-at-peak` | 240 | 243, **1,012**, 2,848 | 0, 0, 0 | 1,180 | 0.49 (0.81) | 410 | 6.6, 6.8 (16, 13) |
| 1,000, 100 | `crash-at-peak` | 240 | 564, 2,877, 4,203 | **13**, 0, 0 | 947 | 0.43 (0.70) | 433 | 9.6, 10 (11, 18) |

- **300 nodes pass**, over 50,316 blocks.
- **With a site failing they keep every promise and miss the second.** While a fifth of the seats were dead,
  the p99 of each ten seconds stayed under 0.5 s. All of the tail is from the last ten, when the site's
  restarted nodes were turning fresh. They were late themselves, and slowed nobody else
  ([what changed since](../site-failure.md)).
- **The later run misses by 12 ms,** on slower machines: the drivers, whose code was the same, took half as much CPU again, as
  did the nodes. The p99 of each ten seconds was 0.4 to 0.8 s until the site came back. In the last ten it was 1.6 s. The two
  figures do not compare well. A node now waits to be level before it says `fresh`, and is timed only from then, and
  the site's return fills a smaller part of the longer run. Going by the count of blocks that they missed, its last
  nodes were fresh only about when the timing ended.
- **1,000 nodes did not pass**, so that row's times are not valid. The cold mesh fell half a minute behind
  early in the warm-up, on machines that were 90% busy. The three missing blocks that the report names were
  lifted 15 s after they began, in the first 15 s, and some node never showed them. Two lifts were late
  then too. In the timed part, the p99 of each ten seconds was 0.74 to 1.7 s, and up to 3.9 s for half a
  minute after the site had restarted. Its nodes took about 80 s to be fresh.
- **Not run:** 1,000 nodes for 12 minutes, and 3,000. A node of 1,000 took 0.5 to 0.65 of a virtual core
  with its share of the tunnels, so 3,000 would need more than the 2,048 that could be had (extrapolated).

### Between sites

From the kernel's counters over 30 s, with a script that is not in the project, before the burst.
A link is one direction between two sites.

| nodes, sites | median link, Mbit/s | busiest link | all that leaves a site: median, most | between sites in all | within sites in all |
|---|---|---|---|---|---|
| 300, 17 | 1.6 | 18 | 36, 106 | 700 | 810 |
| 1,000, 32 | 1.3 | 63 | 83, 346 | 3,270 | 5,160 |

### Earlier runs of 300

Three broke promise 2, because a few machines fell minutes behind: `abd059d` on 21 machines (17,573 blocks
missing), `ba7d1fc` on 33 (82 missing, p99 109 s) and `032b16c` on 30 (62 missing, p99 90 s). `28d7873` on 30
kept it, with a p99 of 1.9 s. [The journal](../overload.md#a-slow-minority) says what changed.
