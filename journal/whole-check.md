# The whole check, in part

*Status: a check. Subject: the whole design.*

A model that wrote none of the code ran this at `820c581b`, where the round's fixes were frozen. Later commits are not covered.
It had 45 minutes on 18 to 32 cores for work that takes over two hours, so [much was not run](#not-run). No limit or seed was changed, and each second run is named beside its failure.

## Real processes

"Busy" is the mean share of a run's cores in use. It leaves out the simulator, which took most of the rest at the lowest priority. Most runs filled their cores for some seconds, and other work shared some of them.

| run | busy | result |
|---|---|---|
| the 164 scripts of the bugs at `32a8cf83` | 41% | 162 held, one **failed**, and one did not reach its case |
| their controls | 68% | 162 of the 164 that ran held |
| the upgrade from `32a8cf83`, under load and with crashes, with no forker and none wiped | 36% | passed |
| the same from `33831a28`, with an archive, a forker and one wiped | 48% | **failed** |
| `./repmesh demo` on a clean clone | 42% | passed |
| the outages | 55% | passed: `five_of_seven`, `i3_dead_and_wiped`, `ca4_rest`, `waiting_lift`, `slow_disk` |
| `lab/promises/check.py`, seed 9601 | 57% | 20 passed: `put-back`, `two-disks`, `stolen-after-a-cut`, `lost-marks`, `power-cuts`, `rotation`, `policy`, `large-retirement`, `guest-seat`, `read-errors`, `all-seats-replaced`, `guests`, `default-hold`, `squatted-page`, `many-new-keys`, `page-beyond-a-gap`, `unstored-head`, `roster-waits`, `stolen-past`, `stolen-after-a-tie` |

About the first 65 scripts had three cores each to themselves, or eight if they are about load. The other scripts, the controls, the outages and `check.py` ran two or three to a lane of three to five cores.

| failure | what happened |
|---|---|
| slow-refill | With 34 million verdicts, ten nodes on eight cores were `fresh` after 22 s, where 20 s are allowed. The cores were 42% busy, and 90% at most. It is [a known issue](bugs/slow-refill.md) |
| retired-site-loses-entries | Neither it nor its control reached its case, since [6 of 11 seats no longer acknowledge](acknowledging-on-w.md). Its copy in `lab/cases`, with 7 of 12, held |
| the upgrade from `33831a28` | By the defaults of `scripts/upgrade check`, five of seven are up and one of those is wiped. The first node **was not `fresh` in 300 s**, on idle cores. The changelog warns against such a wipe. A second recording passed with none wiped, and a copy of it failed again by the defaults |
| the control of feed-loses-lines-at-stop | It did not reach its case, since a line that `repmesh feed` wrote was no JSON. The error fits a warning of the JVM on standard output, but the line was not kept. A second run held |
| the outage `v18_lift_missed` | It did not reach its case, since 6 of 11 seats no longer acknowledge |

Six scenarios of `check.py` had [failed on full cores](#an-earlier-run). All passed with seed 9601 at `a343e494`, shortly before the freeze, and were not run again after it.

| scenario | cores | busy |
|---|---|---|
| `roster` | 6 | 59% |
| `roster-with-nodes-away` | 5 | 41% |
| `expiry` | 6 | 36% |
| `late-outcomes` | 5 | 30% |
| `top-up-restarts` | 6 | 82% |
| `hostile` | 11 | 38% |

That fits short-of-cpu, but does not prove it: the seed and the commit differ too.

## Simulator seeds

Of the 3,000 that were wanted, 1,075 ran, 960001 to 961075, and 11 failed. None of these was tried on real processes. The README now lists the new kinds as suspension-outlasts-block, lift-missed-after-outage and new-key-roster-waits. The first was later traced to [the judge](three-wrong-judges.md#unseensleep), and [the second has its own page](bugs/lift-missed-after-outage.md).

| seed | what it found | known issue |
|---|---|---|
| 960030 | A node is suspended during a lift, and wakes among 6 honest seats of 11 and two liars. 10 s later it still blocks, and says `stale`. The cause is not traced | none |
| 960066 | Of four seats, one is retired, one is cut off and one gets a new key. The two that reach each other keep the old roster for over 20 s, say `stale` and refuse posts. It fails at `a343e494` too. The cause is not traced | none; silent-seat-bars-takeover is nearest |
| 960119 | An exception as a liar rewrites its log. By reading, the simulator's own liar signs an empty page in place of one that only restates verdicts | none; probably no fault of the node |
| 960415, 960734 | After changes of roster, 13 nodes do not say `repaired`. Not traced, but the first has a liar that stores nothing | probably silent-seat-bars-takeover |
| 960568 | Of three seats, one is suspended while the others lose power. A block ends on time, returns at one node when its cut heals, and that node turns **`fresh` with the ended block**. The cause is not traced | none |
| 960673, 960674 | After a suspension and an outage of all, a **`fresh` node blocks for over 2 s past the end**. The runs stop there, so for how long is not known. The cause is not traced | none |
| 960769 | Clears come just as a cut of 12 minutes begins. After the heal and a pause of four seats, a node **has not lifted the block** in 10 s. The cause is not traced | none |
| 960997 | Among 12 seats, a connected node is `stale` for over 20 s. Not traced | none |
| 961074 | In a mesh that began with four seats, a node **blocks against newer clears**. The cause is not traced | none |

## Not run

- The other 1,925 seeds.
- The 29 runs of `check.py`'s suite, and `large`. Of its other sets: `clocks`, `clocks-and-a-start`, `old-roster`, `old-roster-file`, `rewritten-log`, `forkers`, `archiving`, `archiving-after-an-hour`, `bad-disks`, `liars-bridge`, `two-outages`, `rollout`, `roster-with-nodes-away`, `bare-majority`, `long-outages`, `boots-with-wrong-clocks`, `full-evidence`, `stolen-barely-stored`, `put-back-barely-stored`, `lost-disk-barely-stored`, `holders-put-back`, `missed-final-head`, `island-of-witnesses`, `island-of-stand-ins`, `thin-links`, `ring`, `large-counts`, `late-outcomes`.
- The outages `overload`, `soak`, and the variants that the others take as arguments.
- The four further runs of each of the six races.
- `./repmesh check --nodes 50 --liars 7`.
- `scripts/test` on a clean clone, and the costs at 100 nodes and 3,000 seats, were no part of this run.

## An earlier run

A model that also changed the judges ran part of the check from `497b4549` to `d2eadfe0`, on a full machine. Of seeds 940001 to 940700, 18 failed.

| seeds | what they found |
|---|---|
| 940063, 940184 | [reweigh-unmarks-waiting-lift](bugs/reweigh-unmarks-waiting-lift.md) |
| 940162 | [lapsing-block-is-announced](bugs/lapsing-block-is-announced.md) |
| 940213 | Taken for stale-nodes-differ |
| 940351, and seed 54 at 11 seats | silent-seat-bars-takeover |
| 940206, 940253, 940294, 940314, 940390, 940398, 940412, 940470, 940493, 940495, 940507, 940517 | The same failure, not traced |
| 940585 | [idle-seats-hide-split-quorum](bugs/idle-seats-hide-split-quorum.md) |
| 25, outside these batches | [half-marked-page-bars-repaired](bugs/half-marked-page-bars-repaired.md) |
| 940751, in an unfinished batch | A fault of the simulator's own liar. Fixed |

From `d2eadfe0` the workload stayed clear of silent-seat-bars-takeover. It is wide again.

With seed 9401, 14 scenarios of `check.py` passed, two of them after [fixes of the checker](stricter-judges.md#tests-that-had-failed-by-chance). The six above **failed**, on cores that were at least 97% busy: 503s, nodes that were stale too long or ready too soon, and in `hostile` late lifts, nodes that differed and one that was not repaired. None lost an entry or made a false block.

The upgrade from `33831a28` passed. That from `32a8cf83` passed only with none wiped. 160 of 161 controls held, and two outages passed. The control of retired-site-loses-entries and the outage `v18_lift_missed` did not reach their cases.
