# The baseline

*Status: deleted design. Subject: speed.*

## The version to beat: `52a0110`

It is the last of the first design. Later versions are run in turn with it, on like machines:

    ./repmesh bench rig --nodes 3000 --seconds 900 --json

| rig, 8-core AMD EPYC VMs | `52a0110` | to reach |
|---|---|---|
| p99 | 0.8 to 2.1 s | 1 s, in every run |
| cores | 0.83 to 1.05 | 0.35 |
| memory, with any page cache that it needs to keep up | 511 MiB, and 2.5 GB of scratch files | 512 MiB |
| traffic, each way | 28 to 39 Mbit/s | 10 |
| written to disk | 11 MB/s | 0.6 MB/s |
| restarted or wiped, until `fresh` | 152 s | 15 s, with no wrong answer after it |
| `--zipf 0.7`; `--flood 1000 --keep-warm` | 1.5 s, 4.7 s; over a core | 2 s, 0.6 core, 1 GiB |
| held to a twentieth of a core | breaks promise 2 | every block and lift within 10 s, and it recovers by itself |

The column gathers runs of that commit and of those just before it. Its own rig has no `disk_write_mb_s`, `segments_per_s`,
`--restart-at` or `--throttle-at`.

## The first version

Commit `a9f2c44`. It tells every verdict, at a fixed pace. Later versions are timed
against it, by the definitions in `docs/benchmark.md`.

    ./repmesh bench burst --nodes 100 --json

Real processes: 100 nodes, 10 of them colluders, and 2 guests, on one idle 32-core AMD EPYC virtual
machine, over loopback. Seed 1, 100 s of warm-up and 60 s timed, 15,127 verdicts/s. Three runs, one
after another. Each timed 3,481 blocks, 1,800 of them slow, and kept every promise.

| | run 1 | run 2 | run 3 | median |
|---|---|---|---|---|
| time to block everywhere, p50, ms | 230 | 199 | 195 | 199 |
| **p99** | 418 | 318 | 329 | **329** |
| maximum | 563 | 445 | 439 | 445 |
| slow blocks, p99 | 428 | 326 | 354 | 354 |
| missing, false, early | 0 | 0 | 0 | 0 |
| from first sighting, p50, s | 13.9 | 13.9 | 14.0 | 13.9 |
| acknowledgement, p99, ms | 358 | 302 | 302 | 302 |
| lift everywhere, maximum, ms | 3,478 | 3,413 | 3,423 | 3,423 |
| cores, worst node (mean) | 0.311 (0.285) | 0.307 (0.281) | 0.309 (0.281) | 0.309 |
| resident MiB, worst node (mean) | 271 (266) | 269 (264) | 270 (265) | 270 |
| Mbit/s in, worst node (mean) | 4.3 (3.4) | 4.1 (3.4) | 4.1 (3.4) | 4.1 |
| Mbit/s out, worst node (mean) | 4.7 (3.4) | 4.9 (3.3) | 4.9 (3.3) | 4.9 |
| driver late, p99, ms | 18 | 12 | 13 | 13 |
| blocks in the warm-up, not timed: maximum, s | 10.5 | 6.8 | 8.6 | 8.6 |

It blocked 10,032 of 634,649 attackers (1.6%: the rest were seen by too few sensors) and none of 9,308
benign prefixes. No honest seat lost credibility, and the liars ended at 0.002.

## What these figures do not say

- **The machine is nearly full.** The nodes take 28 of the 32 cores. The same command on a machine where
  other work took half of the cores (commit `dd36b8e`) collapsed: p50 60 s, with missing blocks, and
  lifted prefixes shown as blocked. The backlog did not clear while the load lasted.
- **A cold mesh is slow.** In run 1 a block decided during the warm-up took 10.5 s, which would break
  promise 2 if the warm-up were timed.

## Against the baseline

The same command, on `a9f2c44` and `422e120` in turn, on another 32-core virtual machine. Its host was
busy at times, and the mesh leaves no slack for that. Every run that reported kept every promise.

| in order | p50 | p99 | max, ms | ack p99, ms | cores, mean | MiB, worst | Mbit/s in, worst | CPU time withheld by the host, s |
|---|---|---|---|---|---|---|---|---|
| baseline | 1,937 | 4,157 | 4,815 | 1,483 | 0.297 | 308 | 7.7 | 39 |
| `422e120` | 580 | 2,048 | 2,656 | 978 | 0.289 | 262 | 5.0 | 28 |
| baseline | 220 | 364 | 482 | 327 | 0.288 | 275 | 4.2 | 3 |
| `422e120` | no report in 360 s | | | | | | | 31 |
| baseline | 277 | 1,181 | 1,946 | 458 | 0.284 | 298 | 6.5 | 14 |
| `422e120` | no report in 360 s | | | | | | | 5 |

**These runs show no gain over the baseline.** The likely cause of the two with no report is the driver:
from `dd36b8e` on, its threads share a `PackedConcurrentHistogram`. In a small test, three threads
that recorded into one deadlocked at the first try, and into the earlier `ConcurrentHistogram` in none
of 200. No stack was taken from the runs themselves.
