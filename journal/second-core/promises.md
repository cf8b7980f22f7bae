# The promises, and how each was checked

The checks in `code` are those of [`./repmesh check`](../../docs/testing.md#checking-real-processes), on real processes. The last column
is what else covers the promise; the [simulator](testing.md) and the [model](model.md) have
their own pages. The runs are [below](#runs): **H** is the long one, **O** the outage drill, **R** the
restart drill, and **T** the short runs with liars, all at 150 verdicts/s at each node. **A** is the
audits, with clients and judges of their own. "Kept" means that these runs found no violation, each on the commit
named there; [the simulator's results](testing.md#results) are apart. **Those commits are all from before the [decision lane](decisions.md#the-decision-lane),** and later checks broke promises that
the two tables here call kept. For the present code see [the black-box check](#the-black-box-check), which judges against [the full list](../../docs/promise-list.md).

| promise | check | load and faults tried | result | also |
|---|---|---|---|---|
| **1.** An acknowledged verdict is never lost or altered | `nothing_lost`: every honest log is read back in full, and samples from every disk | A, H, O, R, T: kills, roll-backs, wipes, liars who store nothing or lie about tails | kept | `NothingIsLostIT` |
| It is on 3 nodes by the time of the 200 | `three_copies`: every disk is asked, once a second; no 200 with under 3 in reach | A, H, O, R, T | kept | `NothingIsLostIT` |
| It is synced there first | `three_copies`, after power is lost everywhere | `--nodes 5 --faults blackouts`, 3 times | kept | simulator, `check load` under power loss |
| Lost copies are repaired, and any node can fetch any log | `repair`: 3 honest disks in the end | H, R, T: wipe after wipe | kept | simulator (five copies) |
| A log is gap-free and in order everywhere; a request is taken whole or not at all | `no_gap` | A, H, O, R, T | kept; a gap when [two disks of three were lost](#what-the-audits-left-open) | `ApiTest` (bad input) |
| A retry is logged once, across a restart or a wipe too | `once`: retries of every age | A, H, O, R, T | kept | `NothingIsLostIT` |
| An honest node never forks, and a minority cannot sink it | `not_branded`: never forked, never under 0.9 | A, H, R, T: old and empty disks, slander, forgeries | kept | model, `LiarsCannotSteerIT` |
| **2.** Within 10 s every connected honest node sees a block | `block_arrives`, also at exactly 21% | A, H, O, R, T: dropped, delayed and spoilt pages, eclipses, floods | kept; was broken at [a node with almost no CPU](#what-the-audits-left-open), which now says `stale` | `BlocksSpreadIT`, `bench` |
| Connected nodes never disagree for 10 s | `agreement`, on every prefix | H, T: 19.8% to 21.2% under moving weights, votes shown to one node, forks | kept | simulator |
| **3.** Liars under 20% cannot block; nothing blocks under 20%; a reporter counts once | `no_false_block` | A, H, T: up to 19% liars, with honest votes to 0.01 of a seat short, said twice | kept | `LiarsCannotSteerIT` |
| Nor can they lift: only expiry or a quorum of clears does | `block_stays` | A, H, T: clears to 0.01 of a seat short | kept | `LiarsCannotSteerIT` |
| A quorum of clears lifts a block, and blocks expire | `block_ends` | A, H, T (held for 100 s) | kept | `BlocksSpreadIT` |
| **4.** A node cut off for over 30 s marks its answers stale | `goes_stale` | A, H, O, T: alone, by site, either way | kept. It now does so after 8 s | `CutOffIT` |
| It keeps making local decisions | `local_decisions` | A, H, O, T | kept | `CutOffIT` |
| It publishes no confirmation until it resyncs | `no_stale_confirmation`: not acknowledged, and never in the log | A, H, O, T | kept | `CutOffIT` |
| A starting node gives no decision while syncing, and if it is cut off only its own and its saved ones, marked stale | `silent_while_syncing` | H, R, T: starts, also while cut off | kept | `OutOfReachIT` |
| Fresh means that it holds every block it missed | `catches_up`, from its first fresh answer | A, H, O, R, T: cuts of 60 s, long pauses, wipes, false decisions and credibility from peers | kept; was [too late at a node with almost no CPU](#what-the-audits-left-open) | simulator |
| After a 60 s cut a node is fresh within 10 s | `returns` | A, H, O, T | kept; missed in an earlier run on a starved machine | `CutOffIT` |
| First start, a rolling restart and a restart of the whole mesh need no operator | `returns` | R | kept | `NothingIsLostIT` |
| A wiped node regains blocks and credibility older than any news | `catches_up`, `regains_credibility` | R: a verdict life of 30 s, a liar silent for over 11 min | kept | simulator |
| With 20% dead or silent, or 40% cut away, 99% of the rest are acknowledged within 3 s, and blocks arrive within 10 s | `available`, `block_arrives` | O | kept | simulator |

## The other promises

*By hand* is the audit's own try, on real processes. The tests that are named run in the everyday suite.

| promise | check | load and faults tried | result |
|---|---|---|---|
| Events resume from `Last-Event-ID`, and miss no block | A: a copy kept from the events alone must equal `/v1/blocks` in the end. `EventStreamsTest` | A, with the stream dropped every 8 events | kept |
| Errors name the entry and field; 5,000 entries; 413, 422 and 429 | by hand, `ApiTest`, `ServerTest` | over 100 requests, most of them awkward or malformed | kept. An IPv6 prefix that is IPv4-mapped, or has a dotted tail, is refused |
| Only the console's files, the description and the probes need no token; each token does only its part; a bouncer's key opens nothing else | by hand, `ApiTest`, `OperatorTest` | paths with `..` and escapes, pipelining, a token in the URL, two lengths for one body | kept |
| A stranger cannot grow a node's memory without bound | by hand, `OperatorTest` | 4,000 TLS clients that do not read; 200,000 TLS key updates | the clients cost 300 MiB, **now 36** |
| `watch` at 1% from 3 sites; `local` at 0.95, or at 0.8 of a watch; each prefix by itself | by hand, `DecisionEngineTest` | 8 idle nodes, at each bound and just under it | kept; [not always](decisions.md) over 300 seats |
| A threshold can be raised and not lowered; a block outlasts a restart of all, and ends after its hold | by hand | 8 idle nodes at 30%, with a life and a hold of 30 s; all killed and one wiped | kept |
| The newer quorum wins, and a contested prefix does not flap | `DecisionEngineTest`, `EdgeAgreementTest`, simulator | simulated only | see [the limits](decisions.md#limits) |
| The allowlist overrides everything, and is subtracted from wider blocks | by hand, `BlocksSpreadIT`, `FreeAPartnerIT` | a quorum against it; one command for 7 nodes | kept |
| Guests weigh nothing, and endorsement creates no weight | by hand, `LiarsCannotSteerIT`, `RosterChangeIT` | 3 guests against 8 seats; A, with a liar's twin guests | kept |
| A guest's log is its own | review, `DirectoryTest` | a second seat invites the same key | was **broken**; mended but for [one case](threats.md#captured-seats) |
| Only a signed, newer roster is taken | by hand, `RosterChangeIT` | unsigned, edited and old ones | kept |
| A fork is proved, and the reporter's weight is 0 | A (at one node), `HostilePeersIT`, simulator | forks under load and faults | kept |
| A wrong clock gives no wrong answer marked fresh | simulator, `check load` | [28 nodes on 7 machines](real-machines.md), clocks 10 minutes off | kept |
| A full, torn or rotten disk loses nothing that was acknowledged | `FullDiskTest`, `FileDiskTest` | faults of a simulated drive | kept |
| A block is explained while it is held, and an altered proof fails | by hand, `DailyCommandsIT`, `WhyTest` | expired evidence, a restart, a wipe; every character changed; a lying maker | kept |
| The console loads nothing from elsewhere, shows names as text, and has a banner when stale | `ConsoleTest`, in Chromium | markup in a name; 3,000 reporters | kept |
| The sensor reads each format, and goes on after a bad line | by hand, `CaptureIT`, the readers' tests | public records of Suricata and Zeek, and a real nmap scan through nfdump; 140,000 mutated lines | kept, after [three fixes](../bugs-found.md#by-the-audit) |
| It resumes, and logs nothing twice | `SenseIT` | crashes of the sensor, and rotations | kept |
| Nothing of a flow but the verdict leaves the sensor | `SensorTest`, which reads all that it sends | a scan, a trace and benign flows | kept |
| A block drops packets, a lift lets them pass, and a restart flushes nothing | `NftablesIT`, `BirdIT`, `BouncerIT` | real packets and daemons; kills, a wipe, a flushed ruleset | kept. A block of 127.0.0.1 cut off the API, and no longer does |
| The package runs a mesh, and the guide leads to a block | `PackageIT`; the guide by hand, without the package | 5 nodes, then a new seat and a guest | kept |
| `replay` plays every fault | by hand, `BenchIT` | 11 nodes, 2 liars, 3 sybils; kills, a pause, a site cut for 36 s, wipes, an old disk | 150 of 150 attackers blocked, 0 of 150 smeared |
| Commands exit with 0, 1 or 2, a mistake gets one line, and `--json` ends in an object | by hand, `DailyCommandsIT`, `OperatorTest` | about 60 runs, most of them mistakes; `demo`, `arena`, `simulate`, and five benchmarks at a small size | kept, after two fixes. Bad usage prints no object |
| A node that cannot keep up answers 429, and logs nothing of that request | A, `BrakeTest` | one of 6 nodes starved of CPU, so only three 429s | kept |
| Nodes' weights stay in line | A, simulator | a seat sunk from 1 to 0.12 while nodes were wiped, killed and cut off | kept |
| The API's answers are as its description says | A, `ApiTest` | all 171 fields of answers, at a syncing, a stale and a fresh node | kept, after [one fix](../bugs-found.md#by-the-last-audit) |
| Only a key of the roster or an invitation gets a link | A, `HostilePeerTest` | strangers' certificates, also chained to a seat's; 1,544 bad frames from a seat; 900 idle connections | kept |
| A broken enforcer holds up nothing else; caps, leases and shadow mode | A, `EnforcerTest` | 8 kinds of bad BGP neighbour; the rest on a device in memory | kept |
| A rotated key keeps its record, and a retired seat its log | `RosterChangeIT`, simulator | changes of roster on running nodes | kept |
| Archived entries can be read back; the alerts fire | `ArchiveCommandIT`, `MonitoringTest` | a running node; a real Prometheus | kept |
| A rolling upgrade needs no downtime | none, since there is one version | only rolling restarts (R) | not tried |
| The time to block, and a node's cost | [benchmark](../../docs/benchmark.md) | see [the README](README.md#how-fast) | |

No test shows that nobody central decides, or that no raw traffic goes between nodes: those follow from
what the [formats](formats.md) can carry.

## The black-box check

[`lab/promises/check.py`](../../lab/promises/README.md) on real processes. Numbers of promises are those of [the list](../../docs/promise-list.md).

### On `dbd34fc7`, seed 808

The suite's 29 runs and the 13 directed scenarios, each once, with the seed chosen beforehand. Ten had violations. **Promises 5, 6, 27 and 38 were broken,** all in ways that fit known issues.
No entry was lost or altered. But for V16 and D9, no answer marked `fresh` was wrong. The suite's 12 unpatched runs had no violation, and PA1 did not recur.

Up to seven ran at a time, and all shared 20 cores, where earlier checks gave each run its own. The cores were 89% busy on average, and over 97% busy for 12% of the 37 minutes. So counts that depend on CPU do not compare well with seed 707's.
**Not checked:** `large`, `archiving-after-an-hour`, and the promises with a dash in the list.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 3,807 | kept | 1,534 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,811,297 | kept | 173,722 | kept; 1 false alarm (PB1) |
| `unaltered` | 3, 56 | 22,685,036 | kept | 1,758,372 | kept |
| `no_gap` | 4 | 58,294 | kept | 14,135 | kept |
| `whole_and_once` | 18, 19 | 37,015 | kept | 5,400 | kept |
| `refused_is_absent` | 20 | 4,697 | kept | 908 | kept |
| `read_is_complete` | 25 | 3,512 | kept | 1,304 | kept |
| `repair` | 24 | 897 | kept | 269 | kept |
| `not_branded` | 22, 23 | 20,006 | kept | 4,496 | kept |
| `available` | 27 | 137,157 | **broken** 26 (B1) | 29,735 | kept |
| `block_arrives` | 5, 31, 36, 48 | 61,184 | kept | 4,066 | **broken** 21 (V16) |
| `lift_arrives` | 33, 36 | 16,940 | kept | 1,302 | kept |
| `block_expires` | 34 | 2,106 | kept | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 36,826 | kept | 1,296 | kept |
| `agreement` | 35, 50 | 572 | kept | 123 | kept |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 19,939 | kept | 2,238 | **broken** 6 (L16) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 25,595 | kept | 2,301 | kept |
| `weights_hold` | 14, 46 | 20,006 | kept | 4,496 | kept |
| `liars_fall` | 13, 47 | 795 | kept | 0 | untested |
| `goes_stale` | 8 | 6,314 | kept | 1,772 | kept |
| `local_decisions` | 9, 40 | 104 | kept | 74 | kept |
| `no_stale_confirmation` | 10 | 146 | kept | 1,049 | kept |
| `returns` | 38, 49 | 702 | **broken** 52 (V2, B1) | 290 | kept |
| `events_match` | 52 | 481 | kept | 135 | kept |
| `no_crash` | 53 | 761 | kept | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

V16, L16 and PB1 were followed through the record. The other causes are from the times and the load alone.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| [V16](../bugs/v16-a-verdict-on-an-island.md) | 5 | `lost-disk-among-liars` | 21 nodes were **fresh** without a block for 40 s after it was due. They had it as the cut ended | An island had acknowledged the verdict that took it from 18% to 21%. Its author's disk was put back, and the honest holders stayed cut off |
| [L16](../bugs/l16-steered-in-a-minority.md) | 6 | `old-roster-file` | The rebuilt founder blocked three prefixes, marked stale | Liars made up two. The third had 22% of its old roster, and 10% of the real one |
| [V2](../bugs/v2-healthy-nodes-turn-stale.md), [B1](../bugs/b1-short-of-cpu.md) | 38 | scaled `starved`, `top-up-restarts`, `partial-cuts`, `hostile`, `restarts`, `cuts`, `top-up` | Connected nodes were stale 52 times. At worst all 14 that stayed up were, for 12 to 16 s, after six accusers were restarted | Seats were lost or slow, on busy cores |
| B1 | 27 | scaled `starved`, `top-up-restarts`, `stalls` | 26 posts got 503, all in a run's first minute; 17 of them as six seats began to starve | Busy cores |
| PB1 | none | `lost-disk-among-liars` | The judge missed 12 entries in a last read. They were first posted after that read had ended | A fault of the checker, not mended: a cut's probe (`decide_alone`) outlived its cancelling, and went on posting |

`starved` did worse than with seed 707, so it was run once more on each commit, side by side, on five cores each. No post failed. `returns` was broken 10 times on `9704369d`, and 3 times on `dbd34fc7`, whose run was stopped before its last reads.

**The first judge,** as written for `237feff`, was given the same records. It counts all of the above, and also:

- `returns` 58 more times (52 in the suite, 6 in `two-outages`): `stale` with (*N* + *f*) / 2 seats or fewer in touch.
- `block_arrives` 25 times in `liars-bridge`. The larger side was **fresh** for up to 50 s without blocks that needed the smaller side's verdicts ([D9](../bugs/d9-both-sides-fresh.md)). The smaller side no longer turned fresh too early.
- `not_branded` 6 times, all for captured seats.

Seen and not counted, since the answers were marked stale: after a pause of all, blocks were dropped 60 times in the scaled `expiry`, for up to 2.7 s, and twice in the unpatched one.

### On `9704369d`, seed 707

The suite's 29 runs and the 13 directed scenarios, each once, with the seed chosen beforehand. Twelve had violations. **Promises 6, 9, 27, 33, 35 and 38 were broken, and the first judge also counts 5 and 36 (D9).**
No entry was lost or altered. But for D9, no answer marked `fresh` was wrong. The suite's 12 unpatched runs had no violation, and V18 did not recur.

They ran four at a time on 20 cores, with `two-outages` or one small mesh beside them for 17 minutes. The median run kept its cores 86% busy, and 6 kept them at least 95% busy.
**Other nodes ran on four of those cores,** which starved the scaled `stalls`, `cuts` and `lost-accusers`. Later runs of that lane were spread over all 20.
**Not checked:** the scaled `lost-accusers`, whose mesh did not come up in 90 s; `large` and `archiving-after-an-hour`; and the promises with a dash in the list.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 3,772 | kept | 1,551 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,746,874 | kept | 179,576 | kept |
| `unaltered` | 3, 56 | 22,148,962 | kept | 1,838,655 | kept |
| `no_gap` | 4 | 56,061 | kept | 14,551 | kept |
| `whole_and_once` | 18, 19 | 39,252 | kept | 5,147 | kept |
| `refused_is_absent` | 20 | 5,026 | kept | 820 | kept |
| `read_is_complete` | 25 | 3,383 | kept | 1,331 | kept |
| `repair` | 24 | 869 | kept | 266 | kept |
| `not_branded` | 22, 23 | 20,216 | kept | 4,716 | kept |
| `available` | 27 | 139,805 | **broken** 741 (B1) | 31,250 | **broken** 1 (B1) |
| `block_arrives` | 5, 31, 36, 48 | 61,401 | kept | 3,876 | kept |
| `lift_arrives` | 33, 36 | 16,962 | **broken** 4 (B1) | 1,467 | kept |
| `block_expires` | 34 | 1,225 | kept | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 38,015 | kept | 1,288 | kept |
| `agreement` | 35, 50 | 581 | **broken** 1 (PA1) | 121 | kept |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 20,263 | kept | 2,216 | **broken** 4 (L16) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 25,847 | kept | 2,030 | kept |
| `weights_hold` | 14, 46 | 20,216 | kept | 4,716 | kept |
| `liars_fall` | 13, 47 | 1,098 | kept | 0 | untested |
| `goes_stale` | 8 | 2,670 | kept | 1,965 | kept |
| `local_decisions` | 9, 40 | 92 | **broken** 2 (L18, B1) | 72 | kept |
| `no_stale_confirmation` | 10 | 122 | kept | 946 | kept |
| `returns` | 38, 49 | 772 | **broken** 224 (B1, V2, N7-growth, PA1) | 289 | kept |
| `events_match` | 52 | 461 | kept | 135 | kept |
| `no_crash` | 53 | 764 | kept | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

PA1 is new. It, L16, L18 and D9 were followed through the record. The other causes are from the times and the load alone.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| PA1 | 35, 38 | scaled `roster` | A roster came 24 s after its date, just as a lift of the old seats was made. Three nodes kept the block for 8 to 15 s more, marked stale | They had the roster first, by which the clears are no quorum, and had to withdraw the block. Three aimed runs, one unpatched, gave splits of 6 to 7 s, and a control none |
| [L16](../bugs/l16-steered-in-a-minority.md) | 6 | `old-roster-file` | The rebuilt founder blocked two made-up prefixes for 36 s, marked stale | As before |
| [B1](../bugs/b1-short-of-cpu.md) | 27, 33, 38 | scaled `cuts`, `stalls`, `lost-accusers` | 740 posts got 503, and 4 lifts took up to 11.4 s at stale nodes. `returns` was broken 119 times, for up to 56 s | The shared cores were full |
| [L18](../bugs/l18-start-while-cut-off.md), B1 | 9 | scaled `cuts` | A node that restarted in a cut answered 503 twice, 38 and 41 s after its start | It took over 30 s to listen, and then needs 10 s to find that it is cut off |
| [N7-growth](../bugs/n7-stale-at-a-late-roster.md#n7-growth-the-old-seats-were-too-few-for-that) | 38 | scaled `roster` | 19 nodes were stale as that roster came, most for under a second, and those of PA1 for longer | It added a quarter |
| [V2](../bugs/v2-healthy-nodes-turn-stale.md), B1 | 38 | scaled `restarts`, `mixed` of 20, `top-up-restarts`, `partial-cuts`, `roster`, `starved`, `disks` | Connected nodes were stale or syncing 86 times, for up to 10 s, most of them after restarts and cuts | Cores that were about 90% busy or more |
| B1 | 27 | scaled `mixed` of 20; `rewritten-log` | One post in each got 503, just after the first start | The same |

**The first judge,** as written for `237feff`, was given the same records. It finds all of the above but PA1's `agreement`, since it compares only `fresh` answers. It also counts:

- `returns` 71 more times (65 in the suite, 6 in `two-outages`): `stale` with (*N* + *f*) / 2 seats or fewer in touch.
- `block_arrives` 25, `lift_arrives` 5 and `catches_up` 4 times in `liars-bridge`. The larger side was **fresh** for up to 50 s without what the smaller side's verdicts decided ([D9](../bugs/d9-both-sides-fresh.md)).
  The smaller side then turned fresh up to 1 s before it had a block that needed both sides. The present judge takes such verdicts as due from the cut's end.
- `not_branded` 6 times, for captured seats that did fork.

Seen and not counted, since the answers were marked stale: blocks were dropped 125 times in the scaled `expiry`, for up to 14 s, in a cut or after a pause of all; and twice in the unpatched one, in a cut.

### On several commits after `5da383df`, seed 606

Testers who attacked the newest fixes ran 15 scenarios beside that work, each on the commit of the moment and on shared cores. **This is no whole check,** and nothing scaled was run. No entry was lost or altered.

| commit | no violation | violations |
|---|---|---|
| `d65e8ee3`, with a draft of N2's fix | `disks`, `restarts`, `two-disks`, `guest-seat` | `rewritten-log`: `available` 88, `returns` 1, on full cores |
| `e2bf43ee` | `bridged`, `cut-in-a-lift`, `cuts` (16 nodes) | `two-outages`: `available` 2. `restarts`: `available` 39, `returns` 13. Both on full cores |
| `64b63784` | `rewritten-log`, `archiving`, `bad-disks` | `old-roster-file`: `block_arrives` 130, `no_false_lift` 22, `returns` 14, `agreement` 4, `no_false_block` 4. New seats had started after they counted, and stayed `stale` (L12, L16) |
| `afbc59a0` | | `old-roster`: `no_false_block` 4, partly `fresh` (it looks like L16), `agreement` 2, `returns` 6. Not traced |

### On `5da383df`, seed 505

The 13 directed scenarios and the suite's 29 runs, each once, with the seed chosen beforehand. They ran four at a time on 20 cores, with `two-outages` and, until the last six runs, a few small meshes beside them.
In 6 the cores were at least 95% busy at the median. Eighteen had violations. **Promises 6, 27, 33, 35 and 38 were broken, and in the scaled `roster` nodes that said `fresh` disagreed for 26 s.**
No entry was lost or altered, and no block was late. `old-roster-file` gave no wrong answer marked `fresh` this time, and V19 did not recur. **Not run:** `large` and `archiving-after-an-hour`.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 3,927 | kept | 1,554 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,847,867 | kept | 178,030 | kept |
| `unaltered` | 3, 56 | 23,453,460 | kept | 1,825,819 | kept |
| `no_gap` | 4 | 58,005 | kept | 14,364 | kept |
| `whole_and_once` | 18, 19 | 39,982 | kept | 5,468 | kept |
| `refused_is_absent` | 20 | 5,144 | kept | 929 | kept |
| `read_is_complete` | 25 | 3,524 | kept | 1,327 | kept |
| `repair` | 24 | 894 | kept | 267 | kept |
| `not_branded` | 22, 23 | 20,449 | kept | 4,537 | kept |
| `available` | 27 | 140,706 | **broken** 8 (B1) | 30,503 | kept |
| `block_arrives` | 5, 31, 36, 48 | 62,802 | kept | 3,833 | kept |
| `lift_arrives` | 33, 36 | 16,803 | kept | 1,439 | **broken** 10 (V18) |
| `block_expires` | 34 | 1,844 | kept | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 40,804 | kept | 1,403 | kept |
| `agreement` | 35, 50 | 589 | **broken** 1 (N6) | 122 | kept |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 20,376 | kept | 2,361 | **broken** 8 (L16) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 26,427 | kept | 2,030 | kept |
| `weights_hold` | 14, 46 | 20,449 | kept | 4,537 | kept |
| `liars_fall` | 13, 47 | 1,075 | kept | 0 | untested |
| `goes_stale` | 8 | 5,482 | kept | 2,144 | kept |
| `local_decisions` | 9, 40 | 90 | kept | 67 | kept |
| `no_stale_confirmation` | 10 | 132 | kept | 1,146 | kept |
| `returns` | 38, 49 | 764 | **broken** 233 (V2, B1, N7) | 308 | **broken** 5 (V18) |
| `events_match` | 52 | 481 | kept | 128 | kept |
| `no_crash` | 53 | 790 | kept | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

N6 and N7 are new, and were followed through the record and the code. The other causes are from the times alone.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| N6 | 35 | scaled `roster` | Liars topped up old clears, and 3 s later two accusers who had renewed the block were retired. Most nodes lifted at once. Six stayed **fresh** with the block for 12 to 27 s more | Only some had counted the renewal while those keys had seats. They let go about 5 s apart, as lone decisions are withdrawn. That was not proved |
| L16 | 6 | `old-roster`, `old-roster-file` | The node with the old roster blocked two made-up prefixes, marked stale | As before |
| [V18](../bugs/v18-a-true-lift-waits-for-absent-seats.md) | 33, 38 | `two-outages` | 5 nodes kept 2 lifted blocks, marked stale, until the others had returned | As on `dff8de2e` |
| N7 | 38 | unpatched `roster` | A roster was published 6 s after its date. Connected nodes were stale 18 times, for about a second | All were late, so each held decisions of the old seats that were unchecked |
| V2, B1 | 38 | `mixed` of 20 and 25, `starved`, `roster`, `hostile`, `restarts`, `top-up`, `top-up-restarts`, `cuts`, `partial-cuts`, `disks`, `cut-in-a-lift`, all scaled | Connected nodes were stale 215 times, for up to 19 s, mostly after others were lost or slowed. The scaled `roster` was late too, so some of its 32 may be N7 | As below, on cores that were about 90% busy or more |
| B1 | 27 | unpatched `bridged`; scaled `stalls`, `starved`, `top-up-restarts` | 8 posts got 503: 2 just after the first start, and 6 as others were killed or slowed | Full cores |

`returns` was broken far more often than on `dff8de2e`. So the scaled `starved` and `top-up` were then run on both commits side by side, with seed 506. `starved` broke it 7 times on the older and 13 on the newer,
and `available` 5 times on the older. `top-up` passed on both. That is too little to show a regression, or to rule one out.

As before, `returns` excuses `stale` with (*N* + *f*) / 2 seats or fewer in touch. There were such answers in 11 runs.
Seen and not counted, since the answers were marked stale: blocks were dropped 180 times in the scaled `expiry`, and 11 times in the unpatched one. The two that were read followed a pause of all, and were back within 2 s.

**What the check does not reach.** Scripts of a few nodes each broke more promises on this commit, unpatched and with the default settings. Each was repeated, and passed without its trigger.

| id | promise | what happened | cause |
|---|---|---|---|
| N1 | 6, 7, 15 | After 13 minutes with all down, a sunk liar's expired votes blocked one prefix and lifted another, at `fresh` nodes. They had come to 13.7% | A recount weighs them on the present weights, which rose in the outage |
| N2 | 5, 33, 36 | Deciding verdicts were posted as a cut or an outage of 11.5 minutes began, and acknowledged after it. All were `fresh` without the block and the lift | A draft keeps its stamp, which is then too old for the tally, and the others have no gap to recount |
| N3 | 6, 13, 15 | All were killed a second after opinions had sunk a liar to 0.08. It came back at full weight, and its vote made a block | Replayed opinions are taken to be in the peers' charges, which nobody had saved |
| N4 | 31, 32 | Verdicts expired at 18.3%. A seat was retired, and they blocked and lifted | The tally weighs expired verdicts against the new roster |
| N5 | 27 | All crashed, and a bare majority returned and was vouched for. Those that had drafted a confirmation said `writable`, and answered verdicts with 503 | A recovered confirmation waits until the node is fresh, and verdicts wait behind it |
| N6 | 7, 32, 34, 50 | A quorum renewed a block, and one of its seats was then retired or sunk. One liar lifted the block by topping up an older clear | A renewal is tallied up to 150 s late, on the seats and weights of then |

### On `dff8de2e`, seed 404

The 13 directed scenarios and 17 of the suite's 29 runs, each once, with the seed chosen beforehand. They ran four at a time on 20 cores. In 3 the cores were at least 95% busy at the median.
Ten had violations. **Promises 6, 27, 33, 38 and 53 were broken, and in `old-roster-file` answers marked `fresh` were wrong.** No entry was lost or altered, no block was late, and no lift was false.
**`two-outages` is a regression** (V18). The scaled `restarts`, `disks`, `cuts` and `partial-cuts` also passed on `b72dba15`, with another seed, and now broke `returns`.
V16 and D9 did not recur, but nothing has fixed them. Later commits, among them a fix of L16's `fresh` answers, were no part of this check.

**Not run,** for lack of time: the scaled `expiry`, `mixed` of 25 and `top-up` of 11; the unpatched `disks`, `restarts`, `hostile`, `mixed`, `cuts`, `stalls`, `expiry`, `slow-start` and `calm`; `large` and `archiving-after-an-hour`.
So no expiry of a block (promise 34) was checked.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 2,320 | kept | 1,513 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,092,619 | kept | 175,244 | kept |
| `unaltered` | 3, 56 | 13,870,608 | kept | 1,791,406 | kept |
| `no_gap` | 4 | 37,711 | kept | 14,139 | kept |
| `whole_and_once` | 18, 19 | 27,138 | kept | 5,097 | kept |
| `refused_is_absent` | 20 | 3,872 | kept | 830 | kept |
| `read_is_complete` | 25 | 2,087 | kept | 1,294 | kept |
| `repair` | 24 | 592 | kept | 268 | kept |
| `not_branded` | 22, 23 | 13,603 | kept | 4,564 | kept |
| `available` | 27 | 90,386 | **broken** 5 (B1) | 30,005 | kept |
| `block_arrives` | 5, 31, 36, 48 | 27,983 | kept | 3,925 | kept |
| `lift_arrives` | 33, 36 | 12,527 | kept | 1,416 | **broken** 10 (V18) |
| `block_expires` | 34 | 0 | untested | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 26,385 | kept | 1,306 | kept |
| `agreement` | 35, 50 | 344 | kept | 118 | kept |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 12,132 | kept | 2,213 | **broken** 4 (L16) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 18,032 | kept | 2,066 | kept |
| `weights_hold` | 14, 46 | 13,603 | kept | 4,564 | kept |
| `liars_fall` | 13, 47 | 319 | kept | 0 | untested |
| `goes_stale` | 8 | 4,068 | kept | 1,970 | kept |
| `local_decisions` | 9, 40 | 47 | kept | 67 | kept |
| `no_stale_confirmation` | 10 | 72 | kept | 896 | kept |
| `returns` | 38, 49 | 489 | **broken** 35 (V2, B1) | 308 | **broken** 5 (V18) |
| `events_match` | 52 | 324 | kept | 135 | kept |
| `no_crash` | 53 | 509 | **broken** 1 (V19) | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

V18 and V19 are new. They and L16 were followed through the record and the code. The other causes are from the times alone.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| [V18](../bugs/v18-a-true-lift-waits-for-absent-seats.md) | 33, 38 | `two-outages` | 5 nodes of 11 came back as 4 others left. They kept 2 lifted blocks, marked stale, until those had returned 80 s later | R4's fix withholds a lift while absent seats may hold newer accusations |
| L16 | 6 | `old-roster-file` | The wiped founder blocked two made-up prefixes for 35 s, and said **fresh** for the last 4.3 s | As on `b72dba15` |
| [V19](../bugs/v19-sigterm-during-a-start.md) | 53 | scaled `hostile` | A node that got SIGTERM as it started exited with 143 | It handles the signal only once it has started |
| B1 | 38 | scaled `restarts` | The whole mesh was restarted, and paused for 12 s while still syncing. All 20 were fresh 22.5 to 24 s after that, where 20 s are promised. On `b72dba15` it took 17 to 19 s | Full cores. One run of each does not show whether the code is slower |
| B1 | 38 | scaled `disks` | Two nodes were fresh up to 0.8 s late after a cut of 9 seats | Cores 91% busy |
| V2 | 38 | `lost-accusers`, `cuts`, `hostile`, `mixed`, `partial-cuts`, all scaled | Connected nodes were stale 13 times, for up to 5.4 s, from 3 to 9 s after others were lost or slowed | As below |
| B1 | 27 | scaled `top-up-restarts` | Five posts got 503, within 4 s of the first start | Full cores |

As before, `returns` excuses `stale` with (*N* + *f*) / 2 seats or fewer in touch. There were such answers in `two-outages` and the scaled `disks`, `hostile`, `mixed` and `stalls`.

### On `b72dba15`, seed 303

The 13 directed scenarios and the suite's 29 runs, each once, with the seed chosen beforehand. They ran four at a time on 22 cores, and the last nine alone on four cores that other work shared.
Twelve had violations. **Promises 5, 6, 27, 33 and 38 were broken, and in three runs answers marked `fresh` were wrong.** No entry was lost or altered, and no lift was false.
V12, V13 and V14 did not recur. But the new seats of `old-roster-file` had the earlier blocks this time, so that run does not show that V13 and V14 are fixed.
In 12 runs the cores were at least 95% busy at the median. **Not run:** `large` and `archiving-after-an-hour`.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 3,828 | kept | 1,469 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,812,772 | kept | 168,972 | kept |
| `unaltered` | 3, 56 | 23,348,462 | kept | 1,726,900 | kept |
| `no_gap` | 4 | 58,784 | kept | 13,570 | kept |
| `whole_and_once` | 18, 19 | 35,886 | kept | 4,979 | kept |
| `refused_is_absent` | 20 | 4,655 | kept | 897 | kept |
| `read_is_complete` | 25 | 3,488 | kept | 1,259 | kept |
| `repair` | 24 | 899 | kept | 267 | kept |
| `not_branded` | 22, 23 | 19,631 | kept | 4,288 | kept |
| `available` | 27 | 136,994 | **broken** 26 (B1) | 28,834 | kept |
| `block_arrives` | 5, 31, 36, 48 | 61,737 | kept | 3,741 | **broken** 22 (V16) |
| `lift_arrives` | 33, 36 | 16,843 | **broken** 3 (D9) | 1,339 | kept |
| `block_expires` | 34 | 1,333 | kept | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 37,310 | kept | 1,214 | kept |
| `agreement` | 35, 50 | 581 | kept | 115 | kept |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 20,097 | kept | 2,091 | **broken** 6 (L16) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 25,885 | kept | 2,009 | kept |
| `weights_hold` | 14, 46 | 19,631 | kept | 4,288 | kept |
| `liars_fall` | 13, 47 | 1,355 | kept | 0 | untested |
| `goes_stale` | 8 | 6,883 | kept | 2,027 | kept |
| `local_decisions` | 9, 40 | 98 | kept | 70 | kept |
| `no_stale_confirmation` | 10 | 145 | kept | 1,171 | kept |
| `returns` | 38, 49 | 785 | **broken** 58 (V2, V3) | 289 | kept |
| `events_match` | 52 | 486 | kept | 135 | kept |
| `no_crash` | 53 | 768 | kept | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

V16 is new. It, L16 and D9 were followed through the record. The other causes are from the times alone.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| L16 | 6 | `old-roster-file` | The wiped founder blocked two made-up prefixes for 36 s, and for 5.6 s one that honest seats had accused to just under 20%. It said **fresh** for the last 4.3 s, from 0.5 s after the cut | Each was a quorum by its old roster. It turns fresh before what it took under that has been checked |
| [V16](../bugs/v16-a-verdict-on-an-island.md) | 5 | `lost-disk-among-liars` | 22 nodes were **fresh** without a block for 40 s after it was due | An island had acknowledged the deciding verdict. Its author lost its disk, and the other holders stayed cut off |
| V2, V3 | 38 | `mixed` of 20 and 25, `top-up-restarts`, `starved`, `lost-accusers`, `hostile`, all scaled | Connected nodes were stale 58 times, for up to 6.7 s. Most spells began 4 to 9 s after others were lost or slowed | As below |
| [D9](../bugs/d9-both-sides-fresh.md#seen-on-real-processes) | 33 | `bridged` | Three nodes of the larger side were **fresh** with a block for up to 11.4 s after its deciding clear | That clear was on the smaller side, and could cross only through the liars, on full cores |
| B1 | 27 | scaled `mixed` of 25; unpatched `disks`, `slow-start`, `bridged`, `calm` | 26 posts got 503: 11 just after the first start, 9 in the burst, 3 as the links turned slow, and 3 others | Full cores |

`returns` lets a connected node say `stale` with (*N* + *f*) / 2 seats or fewer in touch, which promise 38 does not. By the rule of `237feff` the records of the first 36 runs break it 57 times more, in `stalls`, `disks`, `cuts`, `two-outages` and `mixed` of 25.
That is [the cost of D9's fix](../bugs/d9-both-sides-fresh.md). Seen and not counted, since the answers were marked stale: in the scaled `expiry`, renewed blocks were dropped 69 times, and twice in the unpatched one.

### On `0931e2ed`, seed 202

The same 42 runs as on `7c3ba752`, laid out alike, each once. Eight had violations. **Promises 2, 5, 6, 7, 25, 27, 33, 35, 36, 38, 50 and 53 were broken, and in `old-roster-file` answers marked `fresh` were wrong.**
No entry was found lost or altered: the failures of `nothing_lost` are reads that got no answer or a 503. The suite's 12 unpatched runs had no violation. Y2, V9 and V10 did not recur.
In 7 of the suite's runs the cores were at least 95% busy at the median. `archiving` archived nothing. **Not run:** `large` and `archiving-after-an-hour`.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 3,842 | kept | 1,670 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,787,296 | **broken** 2 (V11) | 180,344 | **broken** 12 (V14) |
| `unaltered` | 3, 56 | 22,444,951 | kept | 1,797,277 | kept |
| `no_gap` | 4 | 59,727 | kept | 15,289 | kept |
| `whole_and_once` | 18, 19 | 36,094 | kept | 6,273 | kept |
| `refused_is_absent` | 20 | 4,156 | kept | 1,258 | kept |
| `read_is_complete` | 25 | 3,586 | kept | 1,475 | kept |
| `repair` | 24 | 901 | kept | 268 | kept |
| `not_branded` | 22, 23 | 20,767 | kept | 5,044 | kept |
| `available` | 27 | 139,143 | **broken** 2 (B1) | 32,585 | kept |
| `block_arrives` | 5, 31, 36, 48 | 62,097 | kept | 4,167 | **broken** 108 (V8) |
| `lift_arrives` | 33, 36 | 16,524 | **broken** 22 (V12) | 1,474 | kept |
| `block_expires` | 34 | 1,833 | kept | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 37,846 | kept | 1,566 | kept |
| `agreement` | 35, 50 | 583 | kept | 133 | **broken** 1 (V8) |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 20,259 | kept | 2,334 | **broken** 4 (L16) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 25,948 | kept | 2,213 | **broken** 34 (V13) |
| `weights_hold` | 14, 46 | 20,767 | kept | 5,044 | kept |
| `liars_fall` | 13, 47 | 945 | kept | 0 | untested |
| `goes_stale` | 8 | 6,834 | kept | 1,928 | kept |
| `local_decisions` | 9, 40 | 98 | kept | 66 | kept |
| `no_stale_confirmation` | 10 | 155 | kept | 857 | kept |
| `returns` | 38, 49 | 769 | **broken** 91 (V2, V3, L8, V11, V12) | 297 | **broken** 10 (V8) |
| `events_match` | 52 | 480 | kept | 130 | kept |
| `no_crash` | 53 | 762 | **broken** 1 (V11) | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

The causes are from the times and from reading, and were not traced. V11 to V14 are new.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| V13 | 7, 36, 50 | `old-roster-file` | The wiped founder turned fresh, and 3.5 s later **withdrew 12 due blocks. It stayed fresh without them** until the run ended, 142 s later | It had them from the captured founders, and under the new roster only three honest seats vouch. V8's rule is asked only on the way to `fresh` |
| L16 | 6 | `old-roster-file` | The same node blocked two made-up prefixes for 25 s, and said **fresh** for the last 3.5 | It turns fresh before what it took under the old roster has been checked |
| V8 | 5, 35, 38, 50 | `old-roster-file` | The 9 new seats lacked those 12 blocks to the end, now marked stale | What is left of V8 |
| V14 | 2, 25 | `old-roster-file` | Those seats answered 503 to all 12 reads of a whole log. Fresh nodes gave theirs, and local reads were answered | A stale node cannot tell where a log ends, and these stay stale for up to 70 minutes |
| V12 | 33, 38 | `roster`, scaled | Clears came as the mesh grew from 20 to 25. All 22 nodes lifted after 34 s, and were stale for up to 41 s | No witness answers for the new logs, whose seats were still starting |
| L8 | 38 | `restarts`, `top-up-restarts`, scaled | All 20 restarted, and were fresh after about 68 s (57 s on `7c3ba752`). Paused while they started, none was fresh 25 s later (15 s) | Three full cores. Perhaps the recount or the back-off adds to it |
| V2, V3 | 38 | `starved`, `top-up-restarts`, `cuts`, `mixed` of 25, all scaled | Connected nodes were stale 28 times (215 on `7c3ba752`), for up to 8 s | As below. Other work shared the cores of `starved` at first |
| B1 | 27 | `roster`, scaled | Two founders each answered 503 once | 27 nodes on three full cores |
| V11 | 2, 38, 53 | `stalls`, scaled | A node stopped in good order and exited with 0. The checker does not restart it, so its last two reads got no answer | Very probably no bug: another job on the machine sent SIGTERM to an old process id in those seconds. The run was not repeated |

Seen and not counted, since the answers were marked stale: in the scaled `expiry`, renewed blocks were dropped 125 times (70 on `7c3ba752`), and in the scaled `mixed` a node that was cut off made a lift that newer verdicts had overtaken.

### On `7c3ba752`, seed 202

The whole suite (29 runs, six at a time on 19 cores) and the 13 directed scenarios (on 5 more), each once, with the seed chosen beforehand. Twelve of the 42 runs had violations.
**Promises 5, 6, 27, 33, 35, 36, 38, 49, 50 and 53 were broken, and in `old-roster-file` answers marked `fresh` were wrong.** No acknowledged entry was lost or altered.
The suite's 12 unpatched runs had no violation. In 8 of its runs the cores were at least 95% busy at the median. **Not run:** `large` and `archiving-after-an-hour`.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 4,093 | kept | 1,645 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,857,720 | kept | 178,398 | kept |
| `unaltered` | 3, 56 | 24,942,434 | kept | 1,787,654 | kept |
| `no_gap` | 4 | 65,401 | kept | 15,042 | kept |
| `whole_and_once` | 18, 19 | 35,358 | kept | 6,304 | kept |
| `refused_is_absent` | 20 | 4,144 | kept | 1,028 | kept |
| `read_is_complete` | 25 | 3,831 | kept | 1,435 | kept |
| `repair` | 24 | 897 | kept | 267 | kept |
| `not_branded` | 22, 23 | 20,954 | kept | 4,788 | kept |
| `available` | 27 | 148,117 | **broken** 25 (V10, B1) | 30,801 | kept |
| `block_arrives` | 5, 31, 36, 48 | 63,773 | kept | 4,098 | **broken** 26 (Y2, L16) |
| `lift_arrives` | 33, 36 | 17,648 | kept | 1,525 | **broken** 10 (Y2) |
| `block_expires` | 34 | 1,764 | kept | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 44,002 | kept | 1,995 | **broken** 134 (V8, L16) |
| `agreement` | 35, 50 | 604 | kept | 129 | **broken** 3 (V8) |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 20,848 | kept | 2,363 | **broken** 4 (L16) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 27,183 | kept | 2,257 | kept |
| `weights_hold` | 14, 46 | 20,954 | kept | 4,788 | kept |
| `liars_fall` | 13, 47 | 1,175 | kept | 0 | untested |
| `goes_stale` | 8 | 5,946 | kept | 2,530 | kept |
| `local_decisions` | 9, 40 | 94 | kept | 66 | kept |
| `no_stale_confirmation` | 10 | 127 | kept | 1,137 | kept |
| `returns` | 38, 49 | 762 | **broken** 242 (V2, V3, V10, L8) | 316 | **broken** 14 (V8, Y2) |
| `events_match` | 52 | 486 | kept | 139 | kept |
| `no_crash` | 53 | 757 | **broken** 2 (V9) | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

The causes are from the times and from reading, and were not traced. V8 to V10 are new.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| V8 | 35, 36, 38, 50 | `old-roster-file` | The mesh grew from 7 to 16, and on two full cores the new seats counted before they had caught up. Three founders were then captured, and one was wiped. That one and all 9 new seats turned **fresh without 13 earlier blocks**, and lacked them until the run ended, 77 s later. The new seats took 64 s to start | The three honest holders look like three liars, and the answers of the captured and the wiped end the wait for the founders |
| L16 | 5, 6, 36, 49 | `old-roster-file` | The wiped founder, cut off with the captured ones, blocked two made-up prefixes for 17 s. It said **fresh** for the last 8, from 2 s after the cut, and for 3 s lacked 5 more blocks | They are more than *f* of its old roster, and it turned fresh before the new one reached it |
| Y2 | 5, 33, 38 | `two-outages` | 5 nodes lacked 5 blocks and kept 2 lifted ones, marked stale, until the other holders returned | As V5, below |
| V10 | 27, 38 | `disks`, scaled | After a cut of 9 of 20 had healed, 19 nodes were stale for another 21 to 27 s, and 23 posts got 503 | Catching up on three full cores; perhaps a case of B1 |
| V2, V3 | 38 | `starved`, `top-up`, `top-up-restarts`, `lost-accusers`, `hostile`, `mixed` of 20 and 25, `disks`, `roster`, all scaled | Connected nodes were stale 215 times, for up to 11 s and once 16 s. Often nearly all were, 5 to 10 s after others were lost or slowed. One wiped seat was enough | As below, with the cores 87 to 100% busy |
| L8 | 38 | `restarts`, scaled | 8 nodes were still syncing 62 s after all 20 had restarted | Three full cores |
| B1 | 27 | `roster`, scaled | A new seat and a founder each answered 503 once | 27 nodes on three full cores |
| V9 | 53 | `restarts`, scaled | Two nodes logged a `RejectedExecutionException` on SIGTERM, and exited with 0 | The API's event loop shuts down while it still accepts |

Seen and not counted, since the answers were marked stale: in the scaled `expiry`, renewed blocks were dropped 70 times. Ten were in a cut, for up to 15 s, and 60 after all had been paused for longer than a life, for up to 2.6 s (L13).

### On `c9860871`, seed 202

Twelve scenarios, each once, on three cores of a machine that was busy with other work. It has every fix but those of V6 and V7. The whole suite was not repeated.

| scenario | result |
|---|---|
| `old-roster`, `rewritten-log`, `clocks-and-a-start`, `forkers`, `two-disks`, `disks`, `mixed`, `hostile`, `restarts`, `top-up --scaled --nodes 11 --load 1` | no violation |
| `archiving` | `whole_and_once` **broken** 4 times: V7, as below. With [its fix](../bugs/v7-archived-keys.md) one run of seed 101 had no violation, and archived nothing |
| `roster` | `available` **broken** 7 times: new seats answered 503 while one node was cut off, with 27 nodes on three full cores. Not traced. The run was stopped before its last reads |

### On `7a3084f8`, seed 101

The whole suite (29 runs, six at a time on 20 cores) and the 13 directed scenarios (on 5 more), each once, with the seed chosen beforehand.
**Promises 5, 6, 19, 27, 33 and 38 were broken.** No acknowledged entry was lost or altered, and no answer marked `fresh` was wrong.
In 7 of the suite's runs the cores were at least 95% busy at the median. **Not run:** `check.py large`, so nothing here shows that a mesh of hundreds, short of CPU, keeps the promises.

The suite ran with the checker as it was at `237feff`, which demands `fresh` of every node that reaches over half the seats. A node now needs more than (*N* + *f*) / 2.
That gave 67 more violations of `returns`, in `stalls`, `disks`, `cuts` and `hostile`, which the table leaves out. Those nodes had every block and lift in 10 s.

| rule | promises | tests in the suite | result | tests in the directed runs | result |
|---|---|---|---|---|---|
| `three_copies` | 1, 21 | 4,057 | kept | 1,570 | kept |
| `nothing_lost` | 2, 21, 22, 25, 26, 29 | 1,883,257 | kept | 176,641 | kept |
| `unaltered` | 3, 56 | 25,470,092 | kept | 1,801,796 | kept |
| `no_gap` | 4 | 64,486 | kept | 14,564 | kept |
| `whole_and_once` | 18, 19 | 34,065 | kept | 5,813 | **broken** 5 (V7) |
| `refused_is_absent` | 20 | 3,563 | kept | 999 | kept |
| `read_is_complete` | 25 | 3,614 | kept | 1,341 | kept |
| `repair` | 24 | 898 | kept | 268 | kept |
| `not_branded` | 22, 23 | 20,573 | kept | 4,535 | kept |
| `available` | 27 | 140,920 | **broken** 7 (V4, V6) | 30,368 | kept |
| `block_arrives` | 5, 31, 36, 48 | 63,261 | kept | 3,916 | **broken** 20 (V5) |
| `lift_arrives` | 33, 36 | 17,183 | kept | 1,408 | **broken** 10 (V5) |
| `block_expires` | 34 | 1,366 | kept | 0 | untested |
| `catches_up` | 36, 37, 39, 45, 50 | 39,083 | kept | 1,658 | kept |
| `agreement` | 35, 50 | 592 | kept | 126 | kept |
| `no_false_block` | 6, 14, 15, 30, 31, 48 | 20,552 | kept | 2,306 | **broken** 4 (V1) |
| `no_false_lift` | 7, 15, 32, 34, 45, 50 | 26,755 | kept | 2,091 | kept |
| `weights_hold` | 14, 46 | 20,573 | kept | 4,535 | kept |
| `liars_fall` | 13, 47 | 909 | kept | 0 | untested |
| `goes_stale` | 8 | 7,148 | kept | 2,248 | kept |
| `local_decisions` | 9, 40 | 114 | kept | 70 | kept |
| `no_stale_confirmation` | 10 | 159 | kept | 1,021 | kept |
| `returns` | 38, 49 | 745 | **broken** 18 (V2, V3) | 313 | **broken** 5 (V5) |
| `events_match` | 52 | 481 | kept | 139 | kept |
| `no_crash` | 53 | 784 | kept | 188 | kept |
| `says_unready` | 59 | 0 | untested | 2 | kept |

A violation counts once for each node and prefix, or request. The promises with a dash in the list have only the tests that it names, which were no part of this check.
Each finding was read in the record. The causes are from the times and from reading, and were not traced.

| id | promise | scenario | what happened | likely cause |
|---|---|---|---|---|
| V1 | 6 | `old-roster` | A node that was cut off with 3 captured founders while the mesh grew from 10 to 16 blocked two made-up prefixes for 32 s, marked stale, until 7.5 s after the cut. No other node took them | They are more than *f* of its old roster, and it reads the lane for 30 s into a cut (what is left of D2) |
| V5 | 5, 33, 38 | `two-outages` | 5 nodes of 11 came back from 12 minutes away as 4 others left. They lacked 4 blocks and kept 2 lifted ones, marked stale, until those returned | Two holders look like two liars (what is left of D8) |
| V7 | 19 | `archiving` | After archiving and a restart, retries of two requests that were 5 minutes old were logged again | Keys are not read back from archived pages, and the hour that is never archived goes by the files' times. The scenario sets those back, as a clock that is ahead would seem to. [Fixed since](../bugs/v7-archived-keys.md), so the scenario now archives nothing |
| V2 | 38 | `top-up`, `top-up-restarts`, scaled | 7 healthy nodes were stale for 3 to 6 s, 8 s after liars topped up old clears while the accusers stuttered or restarted | A lift that waits keeps a node from being current |
| V3 | 38 | `lost-accusers`, `mixed` of 25, `hostile`, `roster`, scaled | 11 healthy nodes were stale for 2 to 6 s, most of them 8 to 10 s after others were lost. The cores were 90 to 100% busy | So does a silent log that nobody has spoken for yet |
| V4 | 27 | `hostile`, scaled | 6 posts at two nodes got 503, 5 s after the first start, with the cores full | Too little CPU |
| V6 | 27 | `disks` | A verdict got 503 at a node that could write, as it turned stale with 9 of 20 cut away | It shared a draft with a confirmation, and the whole draft is withdrawn. [Fixed since](../bugs/v6-verdict-withdrawn-with-a-confirmation.md) |

Seen and not counted, since the answers were marked stale: in the scaled `expiry`, 4 renewed blocks were dropped. The one that was read was at a node in a cut, and came back after 13 s (L13).

### The directed scenarios can fail

Each was run on the node of `237feff`, on 3 busy cores, while it was being written. Four needed changes before they reached their case.

| scenario | on `237feff` | on `7a3084f8` |
|---|---|---|
| `clocks` | every block ended, and no node took verdicts again (S3) | no violation |
| `clocks-and-a-start` | the same, and a retry was logged twice | no violation |
| `guest-seat` | numbers were acknowledged twice (O1) | no violation; the guest's key is refused a seat |
| `two-disks` | numbers were acknowledged twice, and an honest node forked (K1) | no violation |
| `lost-disk-among-liars`, 34 seats | the same (K1); that run was stopped before its last reads | no violation |
| `old-roster`, `old-roster-file` | a made-up block reached every node (D2) | V1; no violation |
| `rewritten-log` | reads gave entries that nobody posted, in both logs (C1, C3) | no violation |
| `forkers` | seats with no credibility blocked and lifted (D3) | no violation |
| `archiving` | archived entries were replaced (C2), and keyed requests stopped (C7) | V7 |
| `bad-disks` | a node with a hung disk said that it was ready (S7) | no violation |
| `liars-bridge` | the smaller side stayed fresh, lacked blocks and confirmed (D9) | no violation |
| `two-outages` | nodes turned fresh with a block that had been lifted (D8) | V5 |

The rule that nothing is acknowledged while under three disks can sync has never been seen to fail.

### On `237feff`

31 runs of the suite's scenarios broke `block_arrives` 103 times, `lift_arrives` 126 times, `no_false_lift` 9 times, `returns` twice and `agreement` once.
`check.py large` broke those but `no_false_lift`, and `available`; and 154 of its 320 logs could not be read through another node.

### Not run on the present code

`check.py large` and `archiving-after-an-hour`; `simulate --seeds 1..10000` and the 2,000 scaled seeds; `scripts/planted check`; the hour of `./repmesh check --nodes 50 --liars 7 --seconds 3600 --seed 41`;
the rig for 12 minutes, and under a flood; `top-up` and `slow` on five seeds; and the trace of cuts, kills and wipes on 40 nodes. Seeds outside those of `scripts/test` are known to fail now and then.

## Runs

These are the first core's, and the hour has not been repeated on the second, which has [known faults](../bugs-found-from-outside.md#not-mended).

All are of real processes on one machine, so there is no network delay. Blocks and freshness are
seen by asking once a second, which adds up to 1 s to those times.

### H: the hour

    ./repmesh check --nodes 50 --liars 7 --seconds 3600 --seed 41

On `91620d6`, on 26 cores: **no violation**. The 43 honest nodes acknowledged 21.9 million entries, and all were read
back. There were 394 faults: 121 cuts, 30 one-way cuts, 91 kills, 91 pauses, 30 roll-backs and 31 wipes.

| seconds | median | p99 | worst |
|---|---|---|---|
| a block seen at a connected node | 0.42 | 0.96 | 2.8 |
| fresh after a cut or pause of over 30 s | 3.0 | 3.8 | 4.0 |
| fresh after a start | 7.5 | 13.3 | 13.3 |
| the rest acknowledged again after a fault | 0.20 | 0.40 | 0.57 |

One fix of the core came after it: `8f4efe5`, for a node that is paused again and again. The simulator's 10,000 seeds and O were
repeated on that, and the hour was not.

The same seed had failed on `0c2cc21`, where a node that turned fresh showed a lifted block 34 times
([the cause](../bugs-found.md#by-the-second-hour)). Seed 1 passed on `26e2ba3`. A run on `287aa48` gave no wrong answer,
but broke `returns` six times while other work held the load average at 100 to 520.

### O, R and T

O on the last core, `8f4efe5`, with `--nodes 50 --faults outages --seconds 130 --seed 4`: 10 nodes dead, 10 paused, and sites
with 20 cut away for 60 s. **No violation:** the rest were acknowledged again within 0.77 s, blocks came within 2.9 s, and
those cut away were fresh within 3.3 s.

The others are older, on `4812dd3` and 8-core VMs. None had a violation.

| run | `./repmesh check` with | what it saw |
|---|---|---|
| O | `--nodes 30 --faults outages --seconds 250 --seed 4` | Twice each: 6 nodes dead, 6 paused, sites with 12 cut away for 60 s. All the rest acknowledged again within 0.63 s, blocks within 2.7 s, fresh within 3.5 s of the cut's end |
| R | `--nodes 11 --liars 2 --tricks lie-in-snapshots,lie-about-tails --faults restarts --life 30 --seconds 1000 --seed 3` | 12 rolling restarts, 12 of the whole mesh, 12 wipes. Fresh 2.7 s after a start at the median, 14 s at worst |
| T | `--nodes 16 --liars 3 --seconds 150 --gap 6 --life 60 --hold 100 --seed S --tricks ...`, as below | Blocks within 1.7 s, fresh within 4.7 s of a long cut |
| T | `--nodes 26 --liars 5 --seconds 200 --gap 4 --life 60 --hold 100`, seeds 31 to 33 | Blocks within 2.2 s, fresh within 6.4 s |
| T | `--nodes 11 --liars 2 --seconds 200 --gap 3 --life 30 --hold 60`, seeds 41 to 43 | Blocks within 1.7 s, fresh within 3.3 s |
| T | `--nodes 6 --liars 1 --seconds 200 --gap 2 --life 30 --hold 60 --seed 6`; `--nodes 5 --seconds 200 --gap 2`; `--nodes 3 --seconds 150 --gap 3 --seed 5` | Blocks within 1 s, fresh within 2.2 s |

| seed | every liar's tricks |
|---|---|
| 21 | `show-to-one,fork,false-notices,pile-on` |
| 22 | `store-nothing,lie-about-tails,drop-pages,lie-in-snapshots` |
| 23 | `eclipse,fake-time,fake-heartbeats,whitewash` |
| 24 | `misdate,smear,dawdle,last-moment` |
| 25 | `flood-pages,flood-prefixes,flood-requests,flood-connections,read-slowly` |
| 26 | `fork-unsealed,spoil-seals,replay,forge,delay-pages` |

The everyday suite runs a slice, `CheckIT`. Its check took 85 s on two cores.

### A: the audits

Three readers who had written none of the project each wrote a client and a judge from the documents. These
were not kept. The first two ran 15 meshes of 3 to 24 nodes on earlier code, under faults and liars, and tried the commands,
the sensor and 400,000 blocks. What they found is in [the journal](../bugs-found.md#by-the-audit).

The last ran on `91620d6`, and from the fifth row on `29b9e3e`, which differs by one fix to the API. It had 6 cores,
and new seeds. The judge of its first rows caught a planted bug, *wait for missed lifts*.

| nodes, liars | load and faults | result |
|---|---|---|
| 8, 1 | 78,000 entries and 763 blocks, lifts and blocks again, while nodes were cut off or paused for 60 s, killed, rolled back, wiped, and restarted during a cut. A returning node was asked every 20 ms | kept: fresh within 1.2 s, and no fresh answer over 7.1 s out of date, which is the wait of a contested lift |
| 8, 1 | a quiet mesh: 22 blocks that one last verdict decided, 10 of them among decoys | kept: everywhere within 36 ms |
| 6, 1 | 147,000 entries, with retries; prefixes at 21%, just under 20%, lifted, and cleared to just short; 9 cuts, pauses, kills and wipes; 8 tricks | kept |
| 6, 0 | one node starved of CPU, while the others each posted 6,000 entries a second | **promise 2 broken** at that node, see below |
| 8, 1 | as the third row: 171,000 entries, 15 faults, and 10 other tricks, with forks | kept |
| 7, 1 | as the first row, with short faults too: 115,000 entries | kept: fresh within 0.9 s |
| 5, 0 | 147,000 entries; two disks lost at once, even splits, a wipe while cut off, a pause of all | kept |
| 19, 0 | 6 islands of 5 to 13 nodes, whose author then lost its disk and started on the other side | kept: two islands acknowledged 137 entries, and their authors waited for the heal |
| 7 to 14 | the API's statuses and limits, guests, expiry, slander, and credibility across wipes | kept |
| 6, 0 | attacks on the links, the tokens, the roster, guests' keys and names, the allowlist and the enforcers | nothing got through |

After the last fix, `8f4efe5`, a fourth reader ran those clients again with new seeds: mixed faults with a liar, harsh faults,
turning fresh, repeated pauses, expiry and the API. That was 361,000 entries and 33 faults in the first three, and **no violation**.
The starved node was still as below.

### What the audits left open

**A node with almost no CPU said `fresh` for too long.** Let run for 0.5% to 4% of the time, it lacked a block for up to
18 s before it turned stale. With 9% of the time it kept up. Stopped for 3.5 s at a time, with 50 ms between, it took itself
for cut off and lacked a block for 37 s. Since `8f4efe5` the same script shows 7 s, and 18 s with stops of 6 s.
It now [notices that it is not being run](../freshness.md#a-starved-node), and says `stale` at 8 s (`StarvedNodeTest`).

**A gap** took more lost disks than [the model](model.md) allows. In a mesh of 3, a page that is written while one
node is cut off is sealed on two disks, and answered with 503. Later pages used to be acknowledged some 7 s before that
one reached the third disk. Now the third takes them in order, so an acknowledgement covers all that came before it
(`ThreeSeatsTest`). A mesh of 3 now also [seals only on all three disks](../bugs/k3-gap-in-a-mesh-of-three.md), so two lost disks cannot end a log.

The last audit also read each change to a test or a judge since `edd62c9`. **No fault test is weaker**, though
[two tests of the pace are looser](../bugs-found.md#by-the-last-audit).

### The simulator can fail

`scripts/planted` ran all 39 patches on `9704369d`, and **35 were caught** as they stood. Three more are caught once mended, which was run on `36d8b744`. **One is not caught.**
The four patches that had just been ported still plant what they name. `scripts/planted check` was not run.

| bug | on `9704369d` | cause | now |
|---|---|---|---|
| `current-on-one-answer` | 8 of 8 seeds passed | The patch: the assurance hides its bug | It takes that out too, and 8 of 8 fail. With the assurance out and no bug, all pass |
| `count-retired-seats` | 4 of 4 passed | The patch: old weights now go only with old verdicts | It takes that rule out too, and 4 of 4 fail. With that rule out and no bug, all pass |
| `follow-the-clocks` | 11 of 60 failed, but none by a false block | The patch named an invariant that these seeds no longer break | It names `ONLY_EXPIRY_OR_A_QUORUM_LIFTS`. The first two seeds that break that pass without the patch |
| `vouch-under-other-seats` | No false block in its 100 seeds, of which up to three were cut short | The seeds or the simulator, not traced. The bug is planted: 6 cases of `OtherSeatsTest` fail with it | **Not caught** by the simulator |

The script does not check that a seed passes without its patch, and for the 35 nobody did. Three seeds that broke another invariant **fail with no patch**:

| `simulate` | on `9704369d` | on `36d8b744` |
|---|---|---|
| `--nodes 8 --seeds 10` | After a long outage, a connected node that says `stale` still holds a lifted block | the same ([traced](../bugs/v18-a-true-lift-waits-for-absent-seats.md)) |
| `--nodes 6 --seeds 84` | A connected node is `stale` after 35 s | the same ([traced](../bugs/v2-healthy-nodes-turn-stale.md)) |
| `--nodes 8 --seeds 49` | A connected node is `stale` after 35 s | passes, which may be only a reshuffle |

### The checker can fail

`JudgeTest` plants violations of every promise in a sound history, one at a time. The patches in
`lab/planted` were also applied to real nodes (`scripts/planted check`), and it caught all nine. With the decision lane it caught seven of the eight that are left: in its one run, on a
busy machine, *skip tail recovery* forked no log. *Slice* is
`--nodes 8 --seconds 48 --rate 50 --gap 5`.

| bug | run | caught by |
|---|---|---|
| never go stale | slice | `goes_stale`, `catches_up` |
| count a reporter twice | slice, `--liars 0` | `no_false_block`, `block_arrives`, `catches_up` |
| forget idempotency keys | slice | `once`, `nothing_lost` |
| believe one peer | `--nodes 6 --liars 1 --tricks lie-in-snapshots --faults restarts --seconds 30 --rate 50` | `no_false_block` |
| acknowledge at 2 copies | `--nodes 3 --seconds 48` | `three_copies` |
| never repair | `--nodes 3 --faults restarts --seconds 30 --rate 50` | `repair` |
| acknowledge before fsync | `--nodes 5 --faults blackouts --seconds 45 --rate 50` | `three_copies` |
| skip tail recovery | `--nodes 5 --faults tails --seconds 45 --rate 50` | `not_branded` |
| wait for missed lifts | `--nodes 8 --faults outages --rate 20` | `catches_up`. The decision lane now hides this bug unless all nodes restart, so only the simulator looks for it |
