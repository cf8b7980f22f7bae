# The second core, as it was documented

Its last commit is `33831a28`. These pages are its manual and its past runs, with those of the first core. **None of it describes today's product,**
and the classes, tests and options that it names are found at that commit. [The third core](../third-core.md) says why it was replaced.

| its rules | its runs |
|---|---|
| [decisions](decisions.md), [telling](telling.md), [credibility](credibility.md), [threats](threats.md), [formats](formats.md), [the model](model.md) | [the promises](promises.md), [the simulator](testing.md), [the rig](rig.md), [real machines](real-machines.md), [rivals](comparison.md), [few sites](few-sites.md) |

What follows was the README's.

## Their limits

- Liars hold under 20% of the seats, or of all credibility. A fall counts at once, but for [verdicts that came before it](decisions.md#limits). In a mesh of 5 seats or fewer, one node is a quorum.
- A node keeps its last seal beside its key, so one that has lost its disk waits for that page and cannot fork. A key that has lost
  this record too needs replacing. A machine that is [put back whole from a snapshot](threats.md#a-lost-disk) cannot always tell, and must be given a new key.
- After a start, a node cannot tell its disk from an old copy, so it writes again only when enough seats have
  answered. With itself, that is 3 of 3, 3 of 4, 4 of 5, 5 of 6, 6 of 7 or 8, 7 of 9 or 10, 9 of 11, 12 of 16, and
  about 70% from 20 seats up. Above 129 seats, eight ninths of its private sample will do instead, unless the roster has changed since it last wrote. Above 16 seats, most of its witnesses and one more must be among them. A node that has lost its disk needs
  up to three quarters of them, and that count of each earlier roster too, the founders' included. While any seat is silent, those that have lost their disks since it last wrote do not count towards a second, lower count, of about half the seats. Up to 7 seats they do, if their notes show that they lost nothing of its log. With fewer, but a majority,
  [an operator can vouch for the disk](../../docs/runbook.md#a-node-that-takes-no-verdicts).
- A mesh of 3 seals a page only on all three disks. While one node is away it acknowledges nothing, and makes or lifts no pooled block.
- A node that is short of CPU takes its decisions from a private sample of its peers. If even those are 8 s old it says `stale`,
  from its first answer after a pause. With a twentieth of a core it [kept promise 2 in the rig](../starved-node.md), with little to spare.
- Above 300 seats, a mesh that is very slow can block or lift over 10 s late. Its nodes say `stale` meanwhile
  ([the cases](../bugs-found-from-outside.md#not-mended)).
- A machine that is rebuilt with an old roster file, in which no honest seat is left, can be misled. One that only loses its data keeps the newest roster beside its key.
- Hostile seats can cost a node much CPU, make every seat send a notice for a block at the edge of the threshold,
  and until they are retired write 1.25 times their allowance to any node's disk, and about five times to those of their witnesses
  and of the stand-ins that they choose.
- At the edge of the threshold, promise 2 needs honest nodes' tallies to be within a point of each other,
  and has [a few more limits](decisions.md#limits).
- After a restart, a node drops a recent block if too few peers hold it and the votes that made it are lost.
  One that starts while cut off answers 503 for 10 s. It then shows its saved blocks, as far as its own clock says that they hold.
- A block that only some nodes made as the roster changed spreads or is withdrawn within seconds. It stays with those nodes
  [if half the mesh cannot vouch against it](decisions.md#when-the-roster-changes), and liars can pass it from node to node for seconds at each.
- New seats should run before they count. Those that start late, and are most of the mesh, decide nothing until nearly all
  the founders answer them or are retired. If the mesh grew fivefold at once, they never get its earlier blocks, and say `stale` until those end.
- If a captured seat forks its past, and too few honest witnesses hold its log to outnumber the liars (always above 80 seats), one liar who shows the other branch makes reads of those entries fail with 503, except at the log's witnesses. The honest disks keep them.
- A read with `local=true` of pages that a node has only on another's word, or took in the last seconds before it was cut off, [asks their holders first](../bugs/c1-pages-beyond-the-end.md), and is a 503 if it cannot.
- With 40 to 50% of the seats away, the rest still block, but [say `stale`](decisions.md#fresh-stale-and-partial) and take no confirmations. To them it looks like a cut that liars bridge.
- Spoofed traffic can make honest sensors wrong, and no weighting catches that. It gets only weak verdicts,
  if your border [drops forgeries of your own addresses](../../docs/sensor.md#forged-packets).
- Bait can sink as many honest seats as there can be liars, and no more. A mistake that more seats share is excused and
  raises an alert, and [liars can hide in it](credibility.md#limits).
- **A few sites cannot cause a block.** Three honest sites look exactly like three captured ones. Their
  word puts the prefix on `watch` everywhere, and each node blocks it locally once its own sensor agrees.
- **Most of a burst is load to survive.** At 450,000 verdicts a second, at most about 700 prefixes a
  second can gather a quorum.

## Known issues

**None of the four promises holds in every case.** These bugs are open. Each links to its page in the journal, which says what was tried and what is left to try.
Each test is marked `@KnownBug` with the id: it runs, and is expected to fail. † means that the journal argues that no fix exists.

### Entries that are lost, altered or out of reach (promise 1)

| id | what you would see, and when | test |
|---|---|---|
| [K1-snapshot](../bugs/k1-second-entry-one.md) † | A machine is put back whole from a snapshot, while nobody in reach knows its later pages, since a holder there lies or is put back too, if only its `last-seal/` (the rest may be wiped), or most seats there (three at least) have lost their disks. It acknowledges entry numbers a second time | `LastSealTest` |
| [L6](../bugs/l6-keepers-that-are-captured.md) | In a large mesh, any seat can ask who keeps a page, and an attacker can then capture all of those. A fix was built and left out: at 3,000 seats it took 170 GiB a day on each node, and lifts were late in one run of two | `KeepersTest` |
| [C3-silenced](../bugs/c3-read-believed-the-author.md) | Above 16 seats, a read gives a captured seat's forgery if every honest holder is out of reach and nothing in reach shows the fork | `ForgedPagesTest` |
| [C1-moment](../bugs/c1-pages-beyond-the-end.md) † | A read with `local=true` gives a forgery at a witness that was cut off around a seat's capture, if liars make its side a majority | `MissedPagesTest` |
| [O1-doubt](../bugs/o1-a-guest-is-given-a-seat.md#left-o1-doubt) | If a guest's key is stolen and is also given a seat, against the rule, its thief and a liar can begin a second log. If under 70% of the seats ever saw the guest write †, or those who know that are replaced before they can pass it on, reads by its id can answer 503 for good. The first log is still read by its number | `FirstLogTest` |
| [C3](../bugs/c3-read-believed-the-author.md) | Above 80 seats, if one liar shows a captured seat's other branch, only the log's witnesses can read those entries. Other nodes answer 503 | `OldPagesTest` |
| [P4-disputed](../bugs/p4-witnesses-that-missed-a-page.md) | Over a third of a log's witnesses miss an entry in a cut, and its key is stolen before the cut ends †. Or they are new seats, and [its thief reaches them first](../bugs/g1-a-shorter-branch.md). The entry stays on its holders' disks, but reads of it answer 503 | `MissedPagesTest`, `ShorterBranchTest` |
| [five-of-seven](../bugs/five-of-seven.md) † | After all have crashed, a bare majority takes no verdicts until more return or an operator vouches for the disks | `DocumentedLimitsTest` |
| [I3](../bugs/i3-one-dead-and-one-wiped.md#left) | After an outage of all, the dead seats and those that have lost their disks or got new keys are, with one more, a majority. Up to 7 seats, the latter must have lost their notes beside the key too, or a draft that nobody in reach has †. **The intact nodes say `fresh` but take no verdicts, so nothing new is blocked,** until a dead seat is back, or an operator vouches for their disks. Nobody can vouch for a wiped node that waits so | `LostDiskAndSilenceTest` |
| [N5-held](../bugs/n5-a-recovered-confirmation.md#left-n5-held) † | A node crashes while many seats hold its draft of a confirmation, and stays `stale` after its start. It takes no verdicts, and says so, until it is `fresh` or an operator vouches for its disk | `WaitingDraftsTest` |

### Liars who steer (promise 3)

| id | what you would see, and when | test |
|---|---|---|
| [L16](../bugs/l16-steered-in-a-minority.md) † | A node that is cut off with most of an old roster is steered by that roster's liars until seconds after it is back. If they are a wide majority of that roster, it says `fresh` until it has the new one. If most honest seats are, their block is the mesh's | `OneMisledNodeTest` |
| [N1-old](../bugs/n1-expired-verdicts-gained-weight.md#left-n1-old) | Liars fell over two hours ago, and no more than *f* honest seats in reach remember it, since the others are wiped or missed it. If those others are a majority with the liars, as after an outage of all, the liars get their weight back, and can block or lift | `ExpiredVerdictsTest` |
| [G3-few](../bugs/g3-a-lift-from-a-time-that-has-come.md#left-g3-few) | The mesh's time goes back by minutes, no more than about a third of the seats run and have seals from that time, and others are down until that time has come again. Clears from before then count as newer than a later block, and can lift it at every node, alone or topped up by liars | `DecisionsFromAheadTest` |
| [LA3](../bugs/la3-a-word-that-was-used-up.md) | The mesh's time goes back by minutes for a second time, and most of the keys that set their logs back had said so the first time. Clears of seats that are down until that time has come again can lift a later block at every node, alone or topped up by liars | `DecisionsFromAheadTest` |
| [D9-large, D9-quick](../bugs/d9-both-sides-fresh.md#liars-topped-up-a-clear-on-the-larger-side) | Liars bridge a cut of over 30%, and top up old clears on the larger side. That lifts a block which the smaller side has renewed: above 300 seats, or if the first clear and the top-up are under 7 s apart. Nodes say `fresh`. Either fix would stop true lifts in an outage of that size | `HiddenAccusationsTest` |
| [J4-island](../bugs/j4-a-top-up-after-a-short-cut.md#left-j4-island) | Above 32 seats, an island of under 30% completes the renewal of a block in the first seconds of its cut, and stays away. Liars can lift the block at the others by topping up older clears. Nodes say `fresh` | `IslandRenewalTest` |
| [J5-unheard](../bugs/j5-a-header-that-all-forgot.md) | Above 300 seats, liars who are most of a dead accuser's witnesses can lift a block by topping up older clears, if no honest node in reach has ever heard of its last page. Nodes say `fresh` | `LyingWitnessesTest` |
| [N3-large](../bugs/n3-a-fall-lost-in-a-crash.md#left-n3-large) | Above 300 seats, N1-old holds for a fall of any age. And if all nodes crash within about a second of some confirmations, and stay down until the smears are 11 minutes old, the liar that they caught keeps its weight | `CrashAfterAFallTest` |
| [DA3](../bugs/n6-a-renewal-lost-to-a-fall.md#left-da3) | All nodes crash within 150 s of a block's renewal, and come back to a roster that retires one of its accusers. The renewal is lost, so the block ends up to a life early, at nodes that say `fresh`. If it has older clears, the crash must come within seconds, and liars could then top those up | `PendingRenewalsTest` |
| [N6-quiet](../bugs/n6-a-renewal-lost-to-a-fall.md#left-n6-quiet) | Above 300 seats, accusers hold a renewal back, and then sink or are retired, or many seats join. Liars can lift the block by topping up older clears, at nodes that say `fresh`. A block can also end up to a life early for that, or if seats join during a crash of all | `PendingRenewalsTest` |
| [DA2](../bugs/da2-a-rescoring-takes-no-debts.md) | At any size, a fall that nobody had heard before a long outage of all, or that too few seats remember, comes back only in part, and that part fades within two hours. A liar that a bare quorum caught weighs about 0.8 after 15 minutes, and its vote can block or lift | `RescoringTest` |
| [L17](../bugs/l17-lies-that-cost-nothing.md) | Lies that fooled seats share cost nothing †, and aimed bait sinks honest seats † | `UnpaidLiesTest` |

### Blocks and lifts that are late or missing (promises 2 and 4)

| id | what you would see, and when | test |
|---|---|---|
| [B1](../bugs/b1-short-of-cpu.md), [L8](../bugs/l8-late-after-a-stall-or-a-start.md) | **A mesh with a third of the CPU that it needs** blocks and lifts late, at nodes that say `stale`, and fails posts and reads. With more, a few lifts are still late and a few posts fail, and nodes that start are slow to turn `fresh` | `ShortOfCpuTest` |
| [R6](../bugs/r6-what-a-recount-costs.md) | After 25 s in which no wide majority was current, a busy mesh of over 300 seats says `stale` and takes no confirmations for up to an hour. It blocks and lifts meanwhile | `SteeredRecountTest` |
| [T5](../bugs/t5-fresh-while-a-block-waits.md) | Above 300 seats, on slow links, a block that needs the untold verdicts of dead seats can take over 10 s if they, or liars, have left very many. Nodes say `stale` meanwhile | `SilentReportersTest` |
| [D6](../bugs/d6-review-backlog.md) | In a large mesh, liars' repeats put a tally behind: those that are dated back, on prefixes that are at 20% with honest votes, and accusations of blocks that clears contest | `ReviewCostTest` |
| [D10](../bugs/d10-many-agreements.md) | Over a thousand agreements at once that never end put off other blocks at the edge of the threshold by 10 s | `ManyAgreementsTest` |
| [L9-colluders](../bugs/l9-empty-buckets.md) | Above 300 seats, liars can delay a block that shows under 20% without dead seats' verdicts | `SilentReportersTest` |
| [D9](../bugs/d9-both-sides-fresh.md) | While liars bridge a cut, the larger side is `fresh` without the smaller side's blocks † | `FreshButWrongTest` |
| [D9-late](../bugs/d9-both-sides-fresh.md#liars-topped-up-a-clear-on-the-larger-side) | Up to 300 seats, with over 30% away (or wiped meanwhile), clears under 41% that took over 5 s to gather lift nothing. **Nodes say `stale` and take no confirmations until enough are back or the block ends.** In any mesh of over 32, [the same](../bugs/j4-a-top-up-after-a-short-cut.md) holds for clears from before a break of all, while the silent seats and the newer accusers are 21% | `HiddenAccusationsTest` |
| [V16](../bugs/v16-a-verdict-on-an-island.md) | Above 32 seats, a minority that is cut off can acknowledge a verdict. The others are `fresh` without the block that it completes, until one of its holders is back | `IslandVerdictTest` |
| [L12](../bugs/l12-blocks-that-few-hold.md) | A block that one node held is withdrawn after a power loss that took one of its votes. Seats that count before they have caught up lack the earlier blocks that no more than *f* hold, and say `stale` until those end † | `DocumentedLimitsTest` |
| [CA4-rest](../bugs/ca4-denied-by-those-who-were-away.md#left-ca4-rest) | Seats return that were down when a block was made, and cannot recount it, as when an accuser was retired. **It is withdrawn at every node** if it is from the last 5 s before an outage of all, if so many holders lost their disks that a wide majority lacks it, or if retirements left no more honest holders than twice *f* | `AbsentHoldersTest` |
| [W6-wiped](../bugs/w6-true-block-refused.md#left-w6-wiped) | A roster is published late. A true block from after its date is withdrawn if it cannot be recounted, as when an accuser's key has forked, and no more than *f* seats that tallied it are in reach with their disks | `InheritedBlocksTest` |
| [I4](../bugs/i4-stale-after-a-late-growth.md) | New seats count before they have caught up, and captured older seats (3 of 7, in a mesh that grew to 16) attest a made-up block. **The new seats, and at worst all honest nodes, say `stale` and take no confirmations for up to 70 minutes** | `LateGrowthTest` |
| [V2](../bugs/v2-healthy-nodes-turn-stale.md) | Healthy nodes say `stale` for some seconds: above 300 seats after seats are lost in a mesh that is slow or busy | `HeldBackPromisesTest` |
| [V2-old-clear](../bugs/v2-healthy-nodes-turn-stale.md#a-clear-that-is-older-than-a-life) | A seat comes back with a clear that is older than a verdict's life. All nodes say `stale` for some 3 s, until the lift is made | `FailingSeedsTest` |
| [N7-undated](../bugs/n7-stale-at-a-late-roster.md#left-n7-undated) | In a large mesh, a seat is retired or gets a new key within about a second of a block that needed its vote. Healthy nodes can say `stale` for about a second | `LateRosterTest` |
| [PA1-turns](../bugs/pa1-a-late-roster-during-a-lift.md#left-pa1-turns) | In a large mesh, a roster comes after its date, just as a block that only the old seats made is being lifted. A few nodes keep it for up to about 15 s longer than the rest, and can say `fresh` meanwhile | `LateRosterInALiftTest` |
| [V18](../bugs/v18-a-true-lift-waits-for-absent-seats.md) | Nodes return from an outage while many other seats are away: 4 of 11, or 6 of 16. They can keep a block that was lifted meanwhile, **say `stale` and take no confirmations, until enough are back or the block ends**. That takes clears of under 41%, or absent logs that end within 10 s of the clears † | `SteeredRecountTest` |
| [H10](../bugs/h10-liars-hold-up-a-lift.md) | Above 300 seats, liars who hide pages can hold up a lift for up to a life, and **every node says `stale` and takes no confirmation meanwhile**. With the seats that have accused since the clears, or have died, they must be 21% | `SilentReportersTest` |
| [J3](../bugs/j3-absent-liars-hold-up-a-recount.md) | Above 32 seats, after an outage of all, a lift from before it waits while the absent seats and the newer accusers are 21%, unless its clears were 41% and had led for 10 s. **Every node says `stale` and takes no confirmation meanwhile**, for up to 70 minutes. Liars can stay away for that | `SteeredRecountTest` |
| [E1-late](../bugs/e1-few-clocks-at-a-start.md) † | If all nodes were down, liars and clocks that are ahead, who together are a majority, start the mesh ahead in time unless the other seats start within 10 s. Its blocks end. Slow clocks and liars that are over 40% of the seats, or most of those who start in time, can start it behind, and blocks last longer by the outage | `FewWrongClocksTest` |
| [F1](../bugs/f1-a-log-seconded-after-a-cut.md) | After a cut in which no side was a majority, liars can put all lifts off by up to 24 s, and blocks that are contested or, after a cut of over 30 s, have under 42%. Nodes say `stale` | `StalledCatchUpTest` |
| [F6](../bugs/f6-a-hold-ends-early-in-a-cut.md) † | Above 300 seats, a node that is cut off can end a block up to a life early, though verdicts from before its cut had renewed it. It says `stale` | `HeldBackPromisesTest` |
| [L20](../bugs/l20-attacks-that-few-see.md) | An attack that a few sites see is not blocked everywhere †. Above 300 seats a slow one starts no watch either | `DocumentedLimitsTest` |

### At the firewall and the sensor

| id | what you would see, and when | test |
|---|---|---|
| [O6-inside](../bugs/o6-allow-after-a-lost-disk.md#a-network-in-the-config) † | A node loses both its data folder and the one beside its key, and a network is put in its config meanwhile. BIRD keeps routes strictly inside that network until the node is `fresh`, or you `allow add` it | `EnforcerTest` |
| [Q1-lost](../bugs/q1-requests-that-were-given-up.md#left-q1-lost) | A bouncer's requests arrive, and the answers are lost, for over 25 s. It lacks that time's bans and lifts for up to as long again, and two minutes; longer if it polls less often than every 10 s | `BouncersTest` |
| [Q2-same](../bugs/q2-an-old-copy-flushed-the-firewall.md#left-q2-same) | The data folder and the one beside the key are both put back, by over a lease. Until the node is `fresh`, a list is empty if it was put back too † or has gained no line since, and bouncers lack the bans that the backup names | `EnforcerTest` |
| [Q6-watched](../bugs/q6-an-empty-list-after-a-lost-disk.md#left-q6-watched) | A node loses both folders and its list. Until it is `fresh`, a program that watches a list with no `reload` gets a partial one. After an `allow add`, so does `reload` | `EnforcerTest` |
| [Q10-told](../bugs/q10-bird-after-a-wipe-and-a-restart.md#left-q10-told) † | A node loses both folders, has an allowlist or a block to announce, and stops again before it is `fresh`. BIRD drops its earlier routes until it is | `EnforcerTest` |
| [OA7](../bugs/oa7-a-crash-as-the-session-begins.md) | A node crashes just after a start, before it has announced its routes again. BIRD drops the rest until the node runs again | `EnforcerTest` |
| [Z4-late](../bugs/z4-rotated-files-in-two-folders.md#left-z4-late) | The sensor skips a rotated file if neither its name (`monday/log.1`, `tuesday/log.1`) nor the times of its first records put it after the one before | `RotationTest` |
| [V19-jvm](../bugs/v19-sigterm-during-a-start.md#left-v19-jvm) | SIGTERM while the JVM itself starts ends a node with 143, not 0 | `StopDuringStartIT` |
| [F3-list](../bugs/f3-allow-on-a-hung-disk.md) † | A list enforcer's own file is on a disk that hangs. It keeps an allowed network, and the status says so | `CidrListTest` |
| [Z3-gap](../bugs/z3-a-line-cut-by-a-rotation.md#left-z3-gap) † | A sensor's log is rotated by `copytruncate`, and the start of a line is written between the copying and the emptying. If the first column is `src` and is cut, the rest of the line accuses another address | `RotationTest` |

### Open, with no test yet

- The reviews of [the lane](../review-steering.md) and [the recount](../review-recount.md) name further suspicions.
- In the simulator on `9704369d`, and not traced: in [`--nodes 8 --seeds 10`](../bugs/v18-a-true-lift-waits-for-absent-seats.md) returning nodes lacked a block that had needed a forker's vote. They said `stale`.
- Seen on real processes with far too little CPU, and not traced: [blocks that the benchmark counted as false](../bugs/b1-short-of-cpu.md#what-is-left), presumably true ones that came after their lift was due.
- In the simulator on `9704369d`, and not traced: in [`--nodes 8 --seeds 49`](promises.md#the-simulator-can-fail) a connected node was `stale` after 35 s.
- Seen once on real processes, and not traced: [all 7 nodes said `stale` for 4 s](../bugs/v15-all-stale-after-one-pause.md) when one was paused.
- Seen on real processes: on full cores, [new seats answered 503](promises.md#the-black-box-check) while one node was cut off.
- Nothing is shown [at full scale](../bugs/l19-not-shown-at-scale.md): 3,000 real nodes were never run, and no run of 330 has passed with this core.

## How fast

The number that matters is the p99 time from the deciding verdict to the block at the last honest node,
at 150 verdicts/s per node, with a burst of new prefixes and 10% colluders ([definition](../../docs/benchmark.md)).
The target is 1 s at 3,000 nodes, on 0.35 core, 512 MiB and 10 Mbit/s each.

The second core, on the rig, by `./repmesh bench rig --nodes 3000` ([all runs](../second-core.md)):

| mesh | commit | p99, ms | cores | MiB | Mbit/s in | promises |
|---|---|---|---|---|---|---|
| one node of 3,000, [after the fixes](../cost-of-the-fixes.md), three short runs | `dbd34fc7` | **1,074; 1,149; 1,019** | 0.92 | 434 | 15 | kept |
| before them, in turn with those | `237feff` | 669; 667; 651 | 0.84 | 392 | 14 | kept |
| one node of 3,000, 4 minutes, three runs | `b9aefd8f` | **661; 662; 689** | 0.81 | 461 | 14 | kept |
| the first core, in turn with those | `52a0110` | 722; 622; 623 | 0.89 | 409 | 22 | kept |
| one node of 3,000, 15 minutes, on a shared machine | `c7c0201e` | **844** | 0.96 | 794 | 17 | kept |

Costs in the first four rows are medians of three. It writes 0.8 MB/s, where the first wrote 11, and keeps no scratch files. A wiped node was fresh in 6 to 12 s, and took minutes more to have its evidence. [Under a flood and at Zipf 0.7](../second-core.md#the-runs-that-broke-a-promise) it takes a whole core.

And on real processes:

| mesh | commit | p99, ms | cores | MiB | Mbit/s in | promises |
|---|---|---|---|---|---|---|
| 100 nodes on 32 cores, [after most fixes](../cost-of-the-fixes.md#a-hundred-real-nodes) | `7123ae6f` | **5,957; 6,673; 4,626** | 0.39 | 294 | 5.9 | kept |
| before them, in turn with those | `237feff` | 2,166; 1,494; 1,724 | 0.32 | 250 | 3.8 | kept |
| 100 nodes on 32 cores, [three short runs](../second-core.md#a-hundred-real-nodes) | `92c47979` | 1,855; 1,487; 1,632 | 0.32 | 254 | 4.0 | kept |
| the first core, in turn with those | `52a0110` | 1,626; 555; 621 | 0.28 | 271 | 3.8 | kept |
| [330 nodes on 30 machines](../late-mesh.md), with a site failing, 4 minutes | `194d8df9` | 9,097 | 0.60 | 421 | 21 | **broken**: 101 blocks and 88 lifts late |

The rest of this section is from the first core, up to `52a0110`:

| mesh | kind | p99, ms | cores | MiB | Mbit/s in | promises |
|---|---|---|---|---|---|---|
| 100 nodes on 32 cores, three [runs](../one-machine.md#against-the-baseline-again) | real processes | **270; 249; 248** | 0.26 | 289 | 3.7 | kept |
| `baseline`, in turn with those; its first met a busy host | real processes | 3,625; 428; 387 | 0.33 | 292 | 7.5 | kept |
| 300 nodes on 38 machines, 12 minutes ([runs](real-machines.md)) † | real processes | **397** | 0.40 | 457 | 8.0 | kept |
| the same with a site failing and returning, 4 minutes, on slower machines | real processes | 1,012 | 0.81 | 410 | 16 | kept |
| 1,000 nodes on 100 machines, with a site failing, 4 minutes † | real processes | 2,877 | 0.70 | 433 | 11 | **broken**: 13 blocks missing |
| one node of 1,000, 2 minutes ([runs](rig.md)) | rig | 348 | 0.43 | 339 | 9.5 | kept |
| one node of 3,000, 15 minutes, on two machines | rig | **790**; 2,097 | 0.83; 0.94 | 511; 509 | 28; 30 | kept |
| the same, 12 minutes, with 300 colluders flooding | rig | 4,746 | 1.06 | 554 | 51 | kept |

    ./repmesh bench burst --nodes 100 --seed 11 --json
    ./repmesh bench drive burst --nodes 300 --seconds 720 ...     # on each host; or crash-at-peak
    ./repmesh bench rig --nodes 3000 --seconds 900 --json         # and --flood 1000 --keep-warm

Costs are the worst node's, in its worst minute. Rows marked † are from `0c2cc21`, and were not run again. The rig is one
real node among simulated peers, so its times are one node's and not the last one's.

**Missed by the first core:**

- At 3,000 seats: CPU and traffic, always. The time, on a slow machine. Time and memory, under a flood and at Zipf 0.7.
- A wiped node at 3,000 seats takes 152 s to be fresh, against 120.
- One second with a site failing. A returning node is timed only once it says `fresh`, which it now puts off until it is level.
- 1,000 real nodes for 12 minutes, and 3,000, were not run.
- A hundred nodes all but fill one machine, so 250 ms there needs a quiet host. On a busy one it is seconds.
- A central scorer on NATS is far cheaper, for anyone who can trust one server, and 100 times CrowdSec's rate is not
  reached ([comparison](comparison.md)).

At the two ends, on real processes and a busy machine: from a block to a dropped packet takes 5 ms at p99 with
400,000 prefixes in nftables (`./repmesh bench drop`). The sensor reads 230,000 to 450,000 flows a second on one
core in 200 MiB, but only 140,000 to 185,000 of Suricata's, against a target of 200,000 (`./repmesh bench sense`).

![Time to block and cost against nodes](plots/rig-growth.png)

## Liars

Simulated at 3,000 seats, with the first core's real tally and credibility ([all results](credibility.md)):

    ./repmesh arena --nodes 3000 --study promise,attacks --seeds 2

- 599 liars (19.97%), with any number of guests, forged no block and lifted none in 17 attacks. 630 (21%)
  did both.
- 10% colluders never held more than 10.7% of all weight, even when they baited honest sensors. Under
  EigenTrust they reached 27%. A tuned Beta hit rate and PeerTrust did about as well as repmesh, but have no bound.
- A liar caught on 100 outcomes by 40% of the seats lost 90% of its weight within 1.2 s.
- It learns slowly from few confirmations: with 1 lie in 100 confirmed by one node, halving a liar took
  10 minutes at 150 lies a second, and did not happen in 20 minutes at 10.

![Colluders' share by attack and rule](plots/arena-attacks.png)
![Time to halve a liar](plots/arena-sparse.png)
