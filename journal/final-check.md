# The final black-box check

*Status: a check. Subject: the whole design.*

## The problem

[The third check](third-core-third-check.md) failed 3 of 29 runs, and most directed and operator's scenarios had never run on this core. Nothing in `lab/promises` touched the new features.
I wrote none of the product and fixed none of it.

## The result

**All 29 runs of the suite passed on `fb05bd4b`, the last change to the product, with a new seed.** They read back 1.7 million acknowledged entries, and judged 57,122 due blocks and 14,219 due lifts, counted at each node.
No post got a 429, and the slowest block took 6.4 s. Both scenarios of the new features passed there too, as did the eleven thefts of up to 11 nodes, and `./repmesh demo` in a clean clone.

An hour earlier, on `0b1f4a9d`, 25 of 29 had passed. One of those failures, S2, is not known to be fixed.
There is little slack: `hostile` and `roster` kept their five cores over 90% busy.

## What the checker did not check

I read the requirements and the manual against its rules.

| promise | before | now |
|---|---|---|
| A change of the policy reaches connected nodes in 2 s, and others before they are fresh. It outlasts a crash of all, ends on time, and uncovers the block | nothing | `policy_holds` |
| A late outcome sinks a liar everywhere, also after wipes and a reboot of all, and the opposite outcome undoes that | nothing | `outcome_counts` |
| `limit` at 0.2, `local` at 0.8, a suspicion's minute, and the early tier | only that they do not come unasked | `first_sight`, both ways |
| `why --at` gives the state of that time | nothing | `history_is_true` |
| The fleet shows the dead as `silent`, and the well as `fresh` | nothing | `fleet_is_true` |

The scenarios `policy` and `late-outcomes` play these with one node dead, one wiped and one cut off.
Still left to the project's own tests: a quorum's late confirmation, changes of policy keys, the accusers and proof of a past block, hostile peers against any new feature, enforcers, sensors and upgrades.

The judge had three layers, for two cores. It is now one, split by subject. On 27 kept records, four of them with 844 violations in all, it gives the same violations, counts and notes as before.
`plant` showed all 34 rules to fail, with 42 plants. It missed one new plant at first, which had changed a copy of the record.

Two faults of the checker turned up by reading. `forkers` read a setting that had gone with the second core. And under `--seed` the suite's two runs of `disks` shared one seed and one folder.

## What failed

| | run | what | state |
|---|---|---|---|
| H1 | `policy` | A node that had been wiped since said `block` of a time when the policy allowed the prefix. It inferred a past block from its catching up, but no past allow | fixed by `60167f84`; the same seed then passed |
| R1 | `all-seats-replaced` | A wiped node said `repaired` while a local read of its own log was empty. The log came later. The copies that were left lacked request keys, and refusing them counted as finding none | fixed by `b403ecb4`; the same seed then passed |
| S1 | `top-up` | A node that was stopped 2 s at a time was neither stale nor partial, and lacked a verdict of 12 s before. So it said `none` for a watch | fixed by `7f1d38ee`. It was one tally in 50,603, so the later passes prove little |
| S2 | `expiry` | Six of 20 restarted, and a site of six was then cut off. The other 14 said `stale` for 1.2 s, of which the rule excuses all but 0.1 s. By reading, a node is fresh some seconds before it has a watermark of its own | **open.** Two later runs at 20 nodes passed, but no test isolates it |
| | `island-of-stand-ins` | The script recorded a whole cut as two partial ones, so the judge demanded freshness of 21 and 19 seats of 40 | the script is mended, with a second reader, and drops the same packets |
| | `lost-disk-among-liars` | It needs a third of the seats to acknowledge, which this core refuses. So it ended before its last reads | removed; `put-back-barely-stored` has that case |

## Mistakes of mine

- I started a third lane on the cores of two others, and trusted `nice`. The kernel shares CPU between sessions first, so it did nothing. Eleven JVMs started during `clocks-and-a-start`, and three posts got a 503 in those seconds.
- I started the first suite without looking at its cores. A benchmark took up to 4 of the first 8 for six minutes, under `hostile` and `top-up-restarts`.
  Those failures show what 20 nodes do on about 3 cores: 503s, 27 s of `stale`, and a lift 67 s late at a stale node.
- Two runs of the last suite began while a benchmark still had their cores. I ended them after 15 s, before their meshes were up, and began them again.

## The runs

Runs of up to 11 nodes had 3 to 5 cores, of 16 to 25 nodes 4 to 7, and larger ones 7. The clients share them. Seed 1701's runs often had simulations beside them at the lowest priority, and the first two a test suite.

| commit | seed | run (nodes at the start) | result, or the rules broken and how often |
|---|---|---|---|
| `2420e94d`, which is `2e762c6a` before a rebase | 1701 | `policy` (9) | H1; `history_is_true` 1 |
| | | `late-outcomes`, `bad-disks`, `clocks`, `guests`, `rotation`, `two-disks`, `roster-waits` | kept |
| `2090c874` | 1701 | `clocks-and-a-start` (7) | `available` 3, on shared cores |
| | | `all-seats-replaced` (5) | R1; `repair` 1 |
| | | `guest-seat`, `roster-with-nodes-away`, `boots-with-wrong-clocks`, `rollout`, `liars-bridge`, `bare-majority`, `archiving`, `forkers`, `long-outages` | kept |
| | | outage scripts `ca4_rest`, `waiting_lift`, `v18_lift_missed`, `five_of_seven` in both ways, `i3_dead_and_wiped` | kept |
| | | outage script `slow_disk` | kept. With every fsync at 50 ms an acknowledgement took 0.22 s, and 0.30 s at p99. At 500 ms no post failed |
| `0b1f4a9d` | 1811 | the suite: `top-up` (20) | S1; `exact_support` 1, `exact_watch` 1 |
| | | `expiry` (20) | S2; `returns` 3 |
| | | `hostile` (20) | `available` 128, `returns` 69, `lift_arrives` 32, `agreement` 3, `repair` 1, on shared cores |
| | | `top-up-restarts` (20) | `available` 2, on shared cores |
| | | its other 25 runs | kept |
| | | `hostile` (20) again, on five cores of its own | kept |
| `25ea3e2c` | 1701 | `rewritten-log`, `old-roster`, `old-roster-file`, `island-of-witnesses` (40) | kept |
| | | `island-of-stand-ins` (40) | `returns` 39, by the script's fault; kept once that was mended |
| | | `lost-disk-among-liars` (34) | did not reach its case |
| | | again: `policy`, `all-seats-replaced`, `clocks-and-a-start` | kept |
| | 1811 | again: `expiry`, `top-up`, `top-up-restarts` (20) | kept; the last two beside a test suite |
| `fb05bd4b` | 1926 | the suite's 29 runs, each started by itself as cores came free | kept |
| | | `policy`, `late-outcomes`, and all of `theft` but the two islands | kept |

Where the suite has a second seed, it is the next number.

## Second readings

These are by reading alone.

| change | finding |
|---|---|
| `6912ec86`, which compares entries' times | only adds |
| `RecoverIT`, `HostilePeersIT`, `DiskStateTest`, `ApiTest`, `DailyCommandsIT`, the split of `NftablesIT` | set-up changes; as strict |
| `HostilePeerTest` loses the malformed frame | `CountersTest` and `PeerRateLimiterTest` hold the new rule |
| `FreeAPartnerIT` waits 2 s | that is the policy's stated time |
| `CostRegressionTest` allows 53 MiB | the ration and 3.1 s of a partner's share come to 52. The old test had no bound |
| `OneKeyOneLogTest` loses a case | the answer is now a documented 409, which `LogIdTest` holds |
| `SlowNodeTest` allows a sweep 5 s, from 2 | **weaker,** and changed with the rule that it tests. The 2 s are back |
| `HiddenPageIT` | **narrower:** the page is no longer acknowledged, and the tail survives the wipe. `put-back-barely-stored` has the old case. Going from 34 nodes to 19 loses no more |
| `RosterChangesTest` gained 2 s of set-up after it had failed (`a1a55ee1`) | **narrower.** The first case is back as a known bug |
| The benchmark lets lifts wait in every scenario (`5b8c20d6`); the simulator owes no quorum that is split across a cut (`404085ca`) | they demand less, by items 33 and 5 |
| The benchmark leaves out a node that never turns fresh (`f9f31792`) | such a run still fails |
| `ff294b37`, `37c547ab`, `a8f0fae8` | as strict |
| `LoneNodeTest` waits for a tick (`25ea3e2c`) | it no longer pins the first answer after a skip of the clock, which may be a 503 |
| That excuse also holds if nodes were only whole (`ed534e2d`) | **wider,** after a seed had failed, but still only for quorums in no honest seat's reach |
| The benchmark dates a resent state from its stream's opening (`06e59830`) | more lenient in that dating. A block that stays lost is still caught |
| The list of promises takes in its table of changes | every row is kept |

## Not run

- `large`, of 320 nodes, and `./repmesh check --nodes 50 --liars 7 --seconds 1800`. No run here had over 40 nodes, and none on the last commit over 27.
- On the last commit: the directed and the operator's scenarios, the two thefts at 40 nodes, and the outage scripts. The core's rules changed after they ran.
- `two-outages`, `full-evidence`, `archiving-after-an-hour` and `power-cuts`. Two of the thefts do cut the power.
- The outage scripts `overload` and `soak`.
