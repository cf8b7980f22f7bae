# The last check

*Status: a check. Subject: the whole design.*

## The problem

[The first check](first-check.md) of the reworked core ran two records, four cases and 45 seeds. This one had two parts: one to find faults while they could be fixed, and one after the last fix.
A model that wrote none of the product ran both, and changed none of it. Each run had a network of its own, and a build that did not change under it.

## The result

**No run showed an acknowledged entry lost or altered,** though one record of `lost-marks` leaves that open. The first part found three wrong answers: one is fixed, one is fixed in part, and one is open.
**The second part is small, and ran on an overloaded machine,** so it says little about the promises that have a time in them. Most of its records broke those. [Much was not run](#not-run).

## After the last fix

This was on `7f1aa480`, for half an hour. Two test suites shared the 32 cores and the disk, and the host withheld up to a fifth of the CPU. The load average was 200 to 700.
I made that worse: my queue left out the suites' share, and began too many runs. I stopped eight for that reason, and began four of them again with their data in memory, `mixed` with 11 nodes in place of 16. Eight runs were stopped later, to leave the cores to the suite.

| run | result |
|---|---|
| `./repmesh check --nodes 50 --liars 7 --seconds 1800 --seed 4902`, on 18 cores | **Failed one rule:** in 55 of 67,580 tests a node was not `fresh` or writing in time. 39 of those came in the first six minutes, at the highest load. Of the answers to posts 16% were 503, and the cores were 94% busy. The rules on entries, blocks, lifts and cuts were kept, over 11.2 million acknowledged entries. Blocks took 3 s at p99. It was judged before its last reads, so **the logs were not read back at the end,** and their repair is untested |
| `check.py`, seed 4902: `stolen-after-a-cut`, `put-back` | passed |
| `roster`, 16 nodes growing to 22 | **Failed:** 3,561 of 22,354 posts got 503, and nodes were `stale` too long. The wiped node was `stale` for two minutes, blocked and lifted up to 44 s late, and was late to be repaired. The checker itself ran up to 9.5 s late. All 154,454 entries were read back, with no false block or lift |
| `mixed --nodes 11 --power-cuts 1 --reboots 0.5` | **Failed:** 119 of 1,709 posts got 503, two at nodes that said they were ready. The cores were full. All 20,449 entries were read back |
| `lost-marks` | **Failed:** a log was "whole on under 3 disks". The checker had posted 23 entries that the scenario did not count, so its last reads asked for 12 of 35. They gave those 12. **Whether the rest survived is not shown.** Three of the seven seats lose both folders there |
| cases of a loss | 23 held. `empty-log-has-no-bookmark` **failed:** an alert was missed. It gives the sensor 8 s to start, which was probably too little. It failed again on full cores, and held on idle ones. The sensor has not changed since it held in the first part. Two were not reached: `faults-under-load` waits 90 s for a shelving, which now takes four minutes on short CPU, and `unreadable-disks-end-refill` found no uncertified block |
| cases of a wrong answer | `full-disk-vote-forgotten` held. So did `interventions-under-faults`, at its second start. At the first its promotion was not durable in time |
| `scripts/rolling-upgrade` | passed, with 228,305 verdicts and 532 blocks |
| the upgrades from `44783acd`, `33831a28` with an archive, and `651dea09` | Passed, with one seat wiped, one late and one gone. The folders were recorded under load, about 25 minutes before |
| from `32a8cf83` | passed with none late, as the testing page has it |
| from `237feffb` | **Failed** with none wiped, and with none late: [see below](#the-upgrade-from-version-6) |
| `./repmesh demo` on a clean clone | passed |
| the package, unpacked, with the checkout moved away | Six nodes were set up by the guide and made a block. It was stopped as it read that block at the fifth, before a crash and a wipe |
| `scripts/planted simulate` | 17 of 47 ran. `count-only-writers`, which I had fitted anew, was **not caught** |
| seeds from 4902001 | 3 ended, and passed |

### The upgrade from version 6

With five intact seats of seven up, nobody was `fresh` in 300 s, though the guide promises that from 60%. The nodes said `stale`, and the list that I looked at kept its blocks.
The two that had started first kept sending `ASK_MARK`, and no node counted their word on where its log ends. **The cause is not traced.**
On the same folders, `f155936a` was not `fresh` in 60 s either, nor was `7f1aa480` with no crash during its first start. So it is older than the last fixes. The first check passed with none late, on another recording.
With all seven up they were `fresh` in 20 s. That run was stopped before it had read the logs.

## Before the last fixes

This took 100 minutes on eight cores, on `f155936a` and then `ae0a5e70` and `0c9437e7`. About five runs shared the cores, which were 80% busy and often full for seconds.

| run | ended | passed |
|---|--:|--:|
| records of `check.py`, seed 4801 or 4803, on 5 to 16 nodes. 1.2 million acknowledged entries were read back | 53 | 49 |
| cases of a loss | 59 | 58 |
| cases of a wrong answer | 59 | 56 |
| seeds from 4801001, 4805001 and 4808001 | 935 | 927 |
| plants in the simulator | 47 | 39 |

### Wrong answers

| what | cause | state |
|---|---|---|
| The case `full-disk-vote-forgotten`, in 3 of 4 runs: five nodes were **`fresh` without a certified block**. It held in one run on `44783acd` | A seat voted after its data folder had failed, before it had written beside its key | [Fixed in part](bugs/full-disk-vote-forgotten.md#the-window). The rest is unsynced-vote-forgotten |
| Seeds 4801365 and 4805039: a new, `stale` seat **enforced a block that had been lifted** | It took a closing in parts | fixed |
| `roster-with-nodes-away`, seed 4803, on `0c9437e7`: a `stale` node **dropped a block for about a second** | It was cut off as a bare quorum completed, and so had no certificate. An accuser was retired meanwhile. At the heal the roster came before the certificate | [local-block-flickers](bugs/local-block-flickers.md), fixed since |
| Seed 4801583: a `stale` node with an outdated roster blocked on one honest seat and two liars | The liars had 2 of that roster's 7 seats, which is [a limit](../docs/limits.md). The judge allows for only f | the seed still fails the judge |

### Other failures

| what | cause |
|---|---|
| `late-outcomes`: seven 503s, and one node `stale` for 0.6 s too long. `hostile` on 11 nodes: two 503s | The cores were full, or nearly so. In the first, posts took 0.3 s until the second in which they filled, and about 1 s again once they had room. That fits short-of-cpu |
| `ring`, on `0c9437e7`: 1,687 of 4,254 posts got 503, and the median post took 3.8 s. On `f155936a` it was 2,253 of 5,145, and **on `44783acd` only 4 of 3,489,** with 0.9 s | Not traced, and not starvation: the three runs had like cores. Each node has just W seats within two links, so every post takes the second path over detours. The row of detours-run-out now says so |
| Seeds 4801535 and 4801548: `stale` after a change of roster | rosters-in-a-row; fixed |
| Seeds 4801125 and 4801595: three seats, a new key and a loss of power | slow-recovery-seeds |
| Seed 4805200: a node said `syncing`, not `stale`, 34 s into a cut | It was suspended before its start had ended, and had woken 0.1 s earlier. Not traced further |
| The upgrade from `237feffb` with five of seven seats up, one of them wiped | As in [the first check](first-check.md#what-failed): nobody was `fresh` in 300 s |
| `repmesh log --json` printed two objects when a read failed half way | open, as two-json-objects. The case `log-tail-is-head` could not parse that, and now reads the first |

### Checks that had stopped working

| check | what was wrong | now |
|---|---|---|
| `scripts/rolling-upgrade` | Its later build appended a field to an `ECHO` whose optional fields were left out, and the old nodes took that for a forgery | It writes those first, as a real version must |
| the case `fresh-before-refill` | It did not reach its trigger, probably since the certificate came before three nodes were killed | It stops them at once, and tries up to eight prefixes |
| the case `uneven-archives-excuse-repair` | One of its two volumes took 738 s to fill, and `lab/cases/run` allows 1,200 in all | unchanged; run it by itself |
| four plants | Another invariant than the one that they named caught them first | They name that one |
| `forget-idempotency-keys` | None of its 10 seeds caught it | 5 of 30 with three nodes do |
| three plants | They no longer applied | fitted |
| `never-withdraw`, `vouch-under-other-seats` | **Nothing catches them.** In the seed of `outgrown-roster` that was traced, the liars never mislead their victim. Neither did 63 and 24 seeds of other scenarios or sizes catch them | open. The simulator is not shown to notice a block that rests on an outgrown roster alone |

I read two changes of tests by others, and ran neither by itself. [The rig's judge](bugs/fresh-in-a-late-rig.md) only stops owing what nobody could have certified.
The case `retention` and `ExpiryTest` now allow a later deletion. That is less strict, and follows [a changed promise](counted-time.md).

## Not run

- **After the last fix:** no record with a change of roster on cores that had room, and all but one of the suite's 29 runs. Of the cases, 33 of a loss and 203 of a wrong answer. Nearly all of 1,500 seeds, and 30 plants.
- **In either part:** any control, the 59 cases of other kinds, and 146 of a wrong answer, which are mostly about sensors, connectors and the policy. `scripts/planted check` and `check.py plant`.
- The suite's runs of 20 nodes and more. Nine of its scenarios ran with 11 nodes. `calm`, `slow`, `slow-start`, `starved`, `disks`, `partial-cuts`, `top-up-restarts`, `lost-accusers` and `bridged` did not run.
- `large`, `rewritten-log`, `two-outages`, `full-evidence`, `archiving-after-an-hour`, `lost-disk-barely-stored` and both islands.
- A whole upgrade from `237feffb`, any from over 7 seats, and the package under systemd.

## For the next check

A scenario of `check.py` costs about 350 s of CPU, a case 70 and a seed 35. All of it takes some 30 core-hours, on a machine that does nothing else.
Where Linux groups processes by session, `nice` does not yield to another session. `check.py` also counts work of the lowest priority as busy, so I measured the cores apart.
