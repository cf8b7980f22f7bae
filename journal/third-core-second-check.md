# The second black-box check of the third core

*Status: a check. Subject: the whole design.*

## The problem

[The first check](third-core-check.md) had nothing over 16 nodes, no power cut, and two corrections of its judge that nobody else had read.
I wrote none of the core and fixed none of it. I had two hours, on a shared machine: 6 cores, then 10, and 24 for the last runs.

## What it found

**The suite has not passed as a whole.** No run, starved or not, altered an acknowledged entry, gave out a number twice, or made a false block or lift.

| | what | state |
|---|---|---|
| V3 | At 20 nodes on 6 cores, the first load brings 503s and staleness, in every run. The second core passed its one control on the same cores, with a median acknowledgement of 1.2 s against 2.6 s | **open.** Signing and resending fewer pages did not end it: it is still there in `7523e370`. With about 8 to 10 cores each, `mixed`, `top-up` and `restarts` pass |
| V5 | A head turns final while 3 of 11 seats are down, and a thief gives them a branch. Each read of that log at them is then a 503, since a final head spread only by turning final again | fixed in `533e1b10`; `missed-final-head` and `holders-put-back` pass |
| V6 | A short 200 before acknowledged entries. An author that was put back refused to write, but told readers where its log ended. With 2 liars and 5 seats that had missed the page, that made the count | fixed in `55523570`; `put-back-barely-stored` passes |
| V7 | `bare-majority`: after 3 dead seats of 7 were retired, the other 4 stayed stale to the end, over 4 minutes, in 2 runs of 2 | fixed in `fcabaa64`; the scenario passes |
| V8 | `forkers`: a fork split the seats. 100 s later a read of that whole log was a 503 at a node that had all 103 acknowledged entries. It came in 1 run of 3 | [fixed](pledged-marks.md) |
| V9 | `./repmesh check` with liars exits 1 by its own fault. It holds a liar's own 200 to three copies, and demands a lift that may now wait | **open** in `3371235a` |

The first check's V2 is gone: `two-disks` passes.

## The judge, read a second time

It may differ from the second core's only by [section H of the list](promise-changes.md#changes). The two unread corrections follow it:
verdicts beyond liars who drop pages are due from the end of the cut, and a roster may wait. But three things got past it. Each now has a rule, and a planted violation that is caught.

| what passed | now |
|---|---|
| A mesh that stayed stale after a new roster. The roster could wait until W seats were fresh, and staleness was excused while it waited | It waits only until they *should* be fresh, by item 38. V7 is such a run |
| A node that said `partial` for good was never held to exact tallies | It fails after a minute of being connected |
| A false block that is enforced without a certificate is `local`, which is in neither `/v1/blocks` nor its events | The ten tallies a second are judged for it. That is a sample, and can miss a short one |

Left as they are: the newer accusers that let a lift wait count at full weight, sunk or not. Nothing checks that `why` says what a lift lacks,
or that an uncertified block never lapses. A kill is no reboot unless `--reboots` is given, so the suite mostly plays the easier start.

## Changes to the scenarios

- **`forkers`** failed because a fork logged an entry that nobody had posted. Both pages now hold one recorded entry and differ only in their time. The judge is unchanged.
- **`old-roster-file`** also loses the roster's proof.
- **Power cuts.** A kill keeps the page cache, so no run could show a missing fsync. Each node's folder is now an ext4 image, which is shut down without a flush.
  Each cut must lose a file that the checker wrote and never synced. One fsync commits all of that file system's metadata, so a missing sync of a *folder* can still hide. I planted no missing fsync.
- **New:** `power-cuts`, `stolen-barely-stored`, `put-back-barely-stored`, `holders-put-back` and `missed-final-head`. The two `barely-stored` let seats in until a page is acknowledged, so they follow the rule for that, whatever it is.

## Wrong guesses

- I overfilled the cores three times, as the first check had, and once ran beside the whole test suite. A loaded node takes 0.2 to 0.3 core, and a start takes seconds of one. Those runs are marked void below.
- I took V3 for resent pages, by reading. After they were slowed, `hostile` still failed on 6 cores. Both profiles were flat, and compiling was a quarter to a third of all CPU.

## The runs

Each is listed, with seed 1. Most runs shared their cores, where the suite gives each its own five.

| commit | run (nodes at the start) | result, or the rules broken and how often |
|---|---|---|
| `e73793a5` | `top-up` (20) | V3, beside another run; `available` 114, `returns` 15, `ready_is_safe` 1 |
| | `archiving` (6) | kept |
| | `old-roster-file` (7) | kept; the proof was not yet removed |
| `75a64977` | `rewritten-log` (20) | V3; `available` 76, `returns` 4 |
| | `lost-disk-among-liars` (34) | void: I ended it after a minute, on too few cores |
| | `cuts` (20) | V3; one node was profiled; `available` 164, `returns` 19, `ready_is_safe` 1 |
| | `rewritten-log --core 2` (20) | kept; the control for V3 |
| | `two-disks` (5) | kept |
| | outage script `ca4_rest` | kept |
| | outage script `five_of_seven` | kept |
| | outage script `five_of_seven rolling` | kept |
| | outage script `i3_dead_and_wiped` | kept |
| | outage script `waiting_lift` | kept |
| | outage script `v18_lift_missed` | kept |
| `45bf0c0d` | `forkers` (11) | void; `available` 6 |
| | `power-cuts` (7) | void; `available` 9, `returns` 7, `ready_is_safe` 3 |
| | `stolen-barely-stored` (11) | kept |
| | `holders-put-back` (11) | V5; `nothing_lost` 4 |
| | `put-back` (7) | kept |
| | `lost-marks` (7) | kept |
| | `put-back-barely-stored` (11) | V6; `read_is_complete` 12 |
| | `missed-final-head` (11) | V5; `nothing_lost` 3 |
| | `rollout` (7) | kept |
| | `stolen-past` (7) | kept |
| | `stolen-after-a-cut` (7) | kept |
| | `squatted-page` (7) | kept |
| | `unstored-head` (7) | kept |
| | `page-beyond-a-gap` (7) | kept |
| | outage script `slow_disk` | kept; p99 0.19 s at 50 ms an fsync, and no post refused at 500 ms |
| `533e1b10` | `hostile` (20) | V3; `available` 36, `lift_arrives` 11, `returns` 40 |
| | `missed-final-head` (11) | kept |
| | `roster-with-nodes-away` (9) | void; `available` 1, `lift_arrives` 44, `returns` 11 |
| | `guests` (6) | void; `returns` 8 |
| | `rotation` (8) | void; `available` 8, `returns` 8, `ready_is_safe` 1 |
| | `bad-disks` (7) | kept |
| | `bare-majority` (7) | V7; `repair` 4, `lift_arrives` 12, `returns` 5 |
| `b82ef904` | `put-back-barely-stored` (11) | kept |
| | `forkers` (11) | V8; `nothing_lost` 1 |
| | `holders-put-back` (11) | kept |
| | `mixed` (20) | kept |
| | `stolen-barely-stored` (40) | kept |
| `3371235a` | three of 7 retired after 55 s dead, with plain blocks only | kept |
| | `bare-majority` (7) | V7; `repair` 4, `lift_arrives` 12, `returns` 5 |
| | `power-cuts` (7) | one post refused before any fault, as another mesh started; not traced; `available` 1 |
| | `./repmesh check --nodes 11 --liars 2 --rate 20` | exit 1, for two faults of its own judge |
| | `liars-bridge` (11) | kept |
| | `clocks` (7) | kept |
| | `guests` (6) | kept |
| `fcabaa64` | `hostile` (20) | void; `repair` 2, `available` 570, `block_arrives` 19, `lift_arrives` 100, `agreement` 12, `returns` 177, `exact_support` 17 |
| | `bare-majority` (7) | void; ended early, with `repair` 7, `available` 769, `block_arrives` 109, `lift_arrives` 4, `agreement` 42, `returns` 7 |
| | `top-up` (20) | void; ended early |
| | `cuts` (20) | void; `returns` 1 |
| | `forkers` (11) | void; `available` 792, `block_arrives` 1, `lift_arrives` 14, `agreement` 6, `returns` 22, `ready_is_safe` 1 |
| | `roster` (20) | void; `returns` 1 |
| | `restarts` (20) | void; ended early, with `available` 68, `returns` 11, `ready_is_safe` 4 |
| | `hostile` (20) | void, and its nodes ended on my own SIGTERM; ended early, with `available` 2, `no_crash` 17, `ready_is_safe` 2 |
| `7523e370` | `rewritten-log` (20) | V3, alone on 6 cores; `available` 129, `returns` 68 |
| | `bare-majority` (7) | kept |
| | `island-of-witnesses` (40) | kept |
| | `island-of-stand-ins` (40) | the judge does not add two partial cuts up to a whole one, as [before](third-core-stolen-keys.md#the-runs); `returns` 39 |
| | `hostile` (20) | V3, alone on 6 cores. One node was ready and then `partial`, which I did not trace; `available` 32, `returns` 21, `ready_is_safe` 1 |
| | `top-up` (20) | kept; 47 nodes shared 18 cores |
| | `restarts` (20) | kept; the same |
| | `power-cuts` (7) | kept |
| | `cuts` (20) | V3, alone on 6 cores; `available` 9, `returns` 22 |

## Not run

Whatever is not in the table, or only as void. That is most of the suite, 34 nodes, `archiving-after-an-hour` and `large`.
Each scenario had one seed, and most ran on a commit that is not the last. Of `plant`, only the three new violations ran.
