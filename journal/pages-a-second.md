# How many pages a mesh signs

*Status: partly replaced by [claims-in-flight](claims-in-flight.md) and [congestion](congestion.md). Subject: speed.*

## The problem

Every node checks and marks every page, and its holders sync it. A reporter signed one each 12 √N ms, which is 830 a second in a mesh of 100.
A hundred real nodes on 32 cores then ran out of CPU, and stayed behind.

## The change

The gap is 4 ms for each seat, from 30 to 650 ms. That is 250 pages a second up to 160 seats. Beyond that, heartbeats need as many signatures anyway.
At 10 and at 3,000 seats the gap is as it was. In between, a verdict waits longer for its page: up to 400 ms at 100 seats, where it was 120.
So a block within 0.2 s at 100 seats will need cheaper pages, or a gap that shrinks when there is CPU to spare.

The relay's bundles were a sixth of the gap apart. Stretching those too made a healthy mesh's sweeps a second old, so they keep their pace.

## The runs

`./repmesh bench burst --nodes 100 --seed 11`, on a fresh 32-core EPYC VM for each half of the table, in turn with `33831a28`. The cores were full in every run.

| core | p50, s | p99, s | promises |
|---|--:|--:|---|
| second | 10.4 | 29.7 | 1,938 late blocks, 22 late lifts |
| third, `7c97ccbb` | 52.0 | 108.4 | 3,061 late blocks, 4 missing, 9 false, 61 late lifts, 63,828 entries not acknowledged; at three nodes or more, the list and the events differed |
| second | 11.9 | 44.4 | 2,356 late blocks, 23 late lifts |
| third | 10.5 | 16.3 | 2,089 late blocks, 70 late lifts |
| second | 1.8 | 7.2 | kept |
| third | 14.4 | 21.1 | 3,694 late blocks, 72 late lifts |
| second | 3.3 | 8.1 | 1 late block |
| third, `21abdf24` | 3.7 | 8.3 | 18 late lifts |
| second | 2.7 | 7.2 | 1 late lift |
| third | 3.3 | 4.9 | kept |
| second | 3.6 | 8.8 | 3 late lifts |
| third | 3.2 | 5.7 | 3 late lifts |

No run had a wrong answer from a fresh node. The first VM waited 20 to 861 CPU seconds a run for its host, and the second 2 to 36, so only rows of one half compare.
**What the longer gap gained by itself is not known:** `21abdf24` also has the changes for late nodes and [slow holders](slow-holders.md).

In the second half the third core's median p99 is lower, 5.7 s against 8.1, but the ranges overlap. It is worse in other ways:

| | second | third |
|---|---|---|
| median acknowledgement, s | 1.1 to 1.7 | 2.8 |
| peak MiB | 307 to 325 | 453 to 507 |
| Mbit/s out | 4.2 to 4.7 | 8.1 to 8.4 |
| MB/s written | 0.7 to 0.9 | 4.0 to 4.9 |

A block was enforced about 0.7 s before it was certified. No node was profiled in these runs, so what takes 0.31 core for 250 pages a second is the next question.
