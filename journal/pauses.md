# Pauses, and the choice of collector

*Status: stands. Subject: speed.*

## The problem

A block is timed at the last node. At 3,000 seats the serial collector stopped a node for 12 ms four times
a second, and for 130 to 250 ms whenever `HeapTrim` asked for a full collection, twice a minute early in a
run. That is 0.6% of the time, so among 3,000 nodes some 18 are in a long pause at any moment, and every
block waits for one of them. The rig times one node and hardly shows this.

## Options

The rig, one run each, on a shared 32-core machine whose load average is given. Under such load the cores
are good for proportions only, and a pause includes waiting for a core. Pauses are from `-Xlog:gc`.

At 3,000 seats, for 25 to 60 s after the first minute, so with the pool not yet full:

    ./repmesh bench rig --nodes 3000 --warmup 20 --seconds 300 --traffic steady --jvm-flag=...

| collector | load | usual pause, ms | longest | its threads, cores | the node's thread | MiB |
|---|---|---|---|---|---|---|
| serial, with `HeapTrim` (before) | 63 | 12 | 248 | 0.04 | 0.69 | 442 |
| generational Shenandoah, 1 thread, soft limit 380 MiB | 39 | 0.4 | 4.5 | 0.09 | 0.70 | 752 |
| G1, 2 threads, marking when the old heap is 75% of the heap | 30 | 10 | 29 | 0.09 | 0.63 | 417 |
| **G1, 1 thread, marking when `HeapTrim` says, huge pages** | 48 | 13 | 30 | 0.03 | 0.56 | 450 |

At 100 seats, all four at the same time, at load 30:

    ./repmesh bench rig --nodes 100 --warmup 30 --seconds 60 --jvm-flag=...

| collector | usual pause, ms | longest | p99 to block, ms | cores | MiB |
|---|---|---|---|---|---|
| serial (before) | 19 | 142 | 90 | 0.30 | 251 |
| generational Shenandoah, soft limit 128 MiB | 0.3 | 0.5 | 79 | 0.39 | 381 |
| G1 | 25 | 34 | 82 | 0.30 | 257 |
| **G1, huge pages** | 23 | 41 | 80 | 0.27 | 267 |

The serial and Shenandoah rows are at `de2fbac`, whose flags are the old ones. The G1 rows also have the
[flat heads](cheaper-pages.md#the-rest-of-a-pages-cost), which are worth about 0.015 core at 3,000 seats.

**G1, for every size of mesh.** It ends the long pauses at no cost in CPU and about 15 MiB, and one file of
flags still serves `./repmesh node`, the launcher and the package. Shenandoah has the best pauses by far, but
it ignored the soft limit and took 628 MiB of heap for 210 in use. A hard limit might tame it, but would
end a node that needs more. We did not try that.

- **`HeapTrim` stays.** In a heap kept tight, G1's own trigger started a marking every 1.4 s, for 0.05
  core. Now a marking starts when the old heap has grown by 24 MiB, and runs beside the node.
- **Objects are promoted after 3 collections, not 15.** Half of the 7 MB copied in each pause was older
  than that, and most of it was promoted in the end anyway. Now 3.3 MB are copied.
- **Huge pages** had shown nothing [on separate machines](rig.md). Side by side they saved a tenth, in that one run.

## What did not help, and what is left

The short pauses are no shorter. They are longest in a *small* mesh, whose pool keeps its evidence as
many small objects. At 100 seats, promoting after one collection took them from 24 to 20 ms. Halving the young
heap as well made them 12 ms, but half as much again in all, so we kept neither.

**512 MiB is missed under a flood, once the burst comes on top of it.** At `5140195`, at load 30 to 60,
where the node took 0.9 core. The run was stopped at 750 s and not judged.

    ./repmesh bench rig --nodes 3000 --warmup 20 --seconds 900 --flood 1000 --keep-warm

| seconds | 100 | 300 | 460 | 580 | 660 | 745 |
|---|---|---|---|---|---|---|
| MiB | 457 | 485 | 507 | 520 | 567 | 651 |

There was no full collection, and pauses were 11 ms at the median, 44 at p99 and 104 at most. At the end 349 MiB were live,
270 of them in arrays of numbers, and 14 of those the index of recent pages. No flag cures that.
About 160 MiB lie outside the heap: the class cache 48, `malloc` 28, compiled code 28, the JVM's own library 19
and class metadata 10. The cache and the library are files, shared by the nodes of one machine.

## Fitting into 512 MiB

A heap dump at 3,000 seats, three minutes in, had 220 MiB live: the cellars' tabs 48, their buffers 32, dossiers read back 25,
opinions 17, the overflow 15. Folders, scores and the index of pages grow after that. So the pool's fixed share was the
thing to cut. The rig, `--nodes 3000 --warmup 30 --seconds 720`, side by side on like VMs, one run each:

| | MiB | cores |
|---|---|---|
| as it was | 547 | 0.82 |
| 128 MiB for evidence, not 160; shorter folders; less spare heap; a young heap of 32 MiB, and marking after 16 (`ef5adaf`) | 484 | 0.80 |

The last two seemed to cost a mesh of 100 a tenth more CPU (one pair of runs), so `91620d6` took them back. Runs of 15 minutes then
had 509 and 511 MiB, where the old code had 555. **That meets the target by a hair.** Zipf 0.7 (518) and a flood (554) miss it.

## With evidence in memory

Everything above is of the first design. Now most of the heap is [evidence](packed-evidence.md), which is large, lives long and holds
no references. The rig at 3,000 seats, seconds 180 to 300, once each, on a machine with a load of 60 to 500. The second run also had a flood,
so the rows show a direction and no more.

| | markings | their share of a core | pauses' share of the time | usual pause, ms |
|---|---|---|---|---|
| evidence in arrays of 2 KiB, G1 marking at 95% (`dc9fc4e`) | 36 | 0.064 | 8% | 12 |
| in slabs of one region, marking only when `HeapTrim` says (`29e50dc`) | 15 | 0.025 | 6% | 14 |

**The limit is now 4 GiB,** for a flood by every liar. That was not free. G1 grows the heap by a share of what it may still take, and
under load it doubled one with 470 MiB in use. So it now grows by a hundredth of that. At 100 seats (`bench rig --nodes 100 --warmup 20
--seconds 50`, side by side) a node took 236 MiB, against 226 with the old limit, and the same 0.23 core.

**No flag could go.** `HeapTrim` is still needed, since other tables promote 2 to 3 MB of garbage a second. Three quarters of a usual pause go on finding the
references from old objects to young ones. Promoting sooner might halve that, and was not tried.
