# Attacking the handover and the upgrade on real processes

*Status: a check. Subject: rosters.*

A model that had written neither tried to break [the handover of rosters](../docs/protocol/rosters.md) and [the conversion of old disks](../docs/upgrading.md), with the source and the liars' keys. **It found no loss and no wrong answer,** but [one bug that stopped an upgrade](bugs/heard-page-bars-merge.md).
Each story ran once, on four cores that other work kept busy, on the build of "List the new hash tables, and expect a bad seat's row". Those marked ‡ ran on that of "Record what the draft of the checkpoint's rules got wrong".

## How a story was judged

The stories used `lab/cases/operator/ops.py`, and so only the manual's commands. Every honest node posted throughout, and a few accused two new prefixes about twice a second.
A poll of the status every 20 ms set each fault off as soon as a node said that it was sealed or closed.

- Every acknowledged entry had to read back at every honest node, under its number. After a force or a theft, the reads asked for nothing beyond.
- No fresh node could lack a block 10 s after a node had certified it, and no running node could drop one. Outside most rotations the 10 s also ran from its quorum's 200s.
- Every honest node had to write again.
- The stories marked † also checked that a lifted block stayed away, that no request was logged twice, and mostly that an allow of the policy stayed.

## Changes of roster

| seats | story | entries | blocks |
|---|---|---|---|
| 6 | Growth. All reboot at the seal, one with an empty data folder and one with an old one. Then a retirement, cut 3 to 4 at the seal, with a kill on each side and a wipe | 5,687 | 210 |
| 3 † | Four seats join, and the founders retire while one of them is off. All reboot at each seal | 5,943 | 328 |
| 6 | New keys for all. All reboot once one is closed, one with an empty data folder | 3,848 | 148 |
| 6 † | Three seats go to empty machines as soon as `publish` allows it, and then two more | 13,394 | 456 |
| 7 † | A guest's sponsor gets a new key and an empty disk. A paused seat misses that change and the next | 7,241 | 234 |
| 7 † | A thief posts from an old copy of a seat, with two seats behind a cut. The seat gets a new key. At the seal the cut heals, and the owner and another seat are killed | 2,897 | 110 |
| 7 † | A liar with seven tricks, through a rotation with a wipe at the seal, and its own retirement with a cut there | 4,980 | 194 |
| 7 † | A liar, and four drawn rotations, each with a cut or a kill up to 0.8 s after the seal | 10,024 | 418 |
| 11 † ‡ | Two liars, and four drawn rotations of up to five seats, with kills, pauses and reboots | 18,746 | 510 |
| 7 | Three are lost and forced out. The rest reboot during the handover, one wiped, and the lost come back | 1,420 | 66 |
| 7 † | Four are lost, and get new keys on empty machines by force | 10,719 | 3,034 |
| 7 † | The same with six lost, who could sign the closing without the last | 11,543 | 3,022 |
| 7 † | Four are given keys that nobody has, and a forced roster mends that | 3,245 | 126 |
| 6 † | All swap their keys at the seal, too early, and one is wiped. A forced roster goes on | 4,336 | 172 |

In two stories the new machines took no verdicts until `recover`. That was the script's mistake: it had moved each key without its `last-seal`.

Three small things turned up.

| | what came of it |
|---|---|
| After the last two stories a read to the end of each replaced key's log is a 503, though every entry is there. In the first of them the old seats had even signed a whole closing | The runbook says so. Taking the ends from that closing was not tried |
| `publish` said to keep running the keys that a forced roster gives up, which the runbook says must be off | It says nothing of them |
| The warning of a sealed node ends in two full stops | Left |

## The upgrade

| from | story | entries | blocks |
|---|---|---|---|
| `44783acd` | `scripts/upgrade check --refused-by`, on both builds | 55,453 | 2,003 |
| `44783acd` | The old mesh grows, rotates a key and retires a seat. After the merge of heads, each node is killed as its store is renamed, and again as `last-seal` changes. Then a rotation | 11,660 | 102 |
| `33831a28` | The same, and four of seven are killed at the first seal | not noted | not noted |
| `44783acd` ‡ | The second story, with two more seats that wait for their date at the stop. **The merge refused one of their files.** With the fix, the story ran again to its end | 13,766 | 106 |

**A suspicion that did not hold.** A carried block of disk version 8 is given up once its node is fresh, and that takes only f + 1 watermarks. So f liars and one old backup might seem enough.
They are not: fresh also takes W heartbeats with ceiling times, and a seat that owes a carried block states none. `twoLiarsAndAnOldBackupMakeNoHolderGiveItsBlockUp` plays it on simulated time. It fails if heartbeats without ceiling times count.

## Not tried

Writes that a real power cut drops, since a kill leaves the page cache. Wrong clocks. A thief during a forced roster. Liars who make bad closings: `Trick` has no such move. Meshes of over 11 seats.
