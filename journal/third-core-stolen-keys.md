# Stolen keys and lost folders, on the third core

*Status: a check. Subject: logs.*

**The problem.** The logs had been tested only by those who wrote them, and only in memory. This is an attempt, by a tester who wrote none
of it, to lose or alter an acknowledged entry, get a forgery or a false end, brand an honest node, or stop its writes.
Each fault below was guessed from the code, and then played.

## Liars as real processes

A real node wraps the simulator's liar (`LoneLiar`), so each lie is written once. Each process has one key, so liars pool no endorsements,
and it plays only the moves that its tricks map to. The moves that only the simulator draws, such as `SPLIT`, have not run on processes.

| order | on the third core |
|---|---|
| `stop-writing`, `renumber`, `hide-papers`, `bridge`, `desist`, `post`, `vote`, `flood-out` | as before |
| `fork` | as before, but no page is empty, so the log gains an entry that no client posted |
| `rewrite` | from page 1, as far as its disk has the log. A seat that has archived page 1 signs nothing |
| `notice`, `attest` | a false claim in every turn, its own endorsement, and a certificate that repeats it |
| `second-heads` | Cannot arise: there is no poll of heads, and a head is its author's signature. It offers pages and never serves them |

## What broke

| id | what a client saw | why | fix, and its test |
|---|---|---|---|
| T1 | With one stolen key and no other fault, all of its log was a 503 at every node, final entries too | A page dated tomorrow took place n + 2 on every disk. Gossip ignores such a page, so it proved no fork. Another n + 2 was then only gossiped, and turned final on no disk. A kill of all in the second before heard pages are stored did the same | A witness endorses only what it has synced, finality needs witnesses, and no mark steps onto a place that the disk has filled otherwise. `aPageWhosePlaceOnTheDisksIsTakenLeavesThePastReadable` |
| T2 | An author that was put back never wrote again, and then did not start | One liar returned its page without the requests, and that went into the tail | It follows only whole pages. `aPageThatComesBackWithoutItsRequestsStopsNoPostAndNoStart` |
| T3 | A short 200 before acknowledged entries, with no liar | Holders that had lost `last-seal` said that they had given no receipt | They say that they may have given any. `aHolderThatHasLostBothFoldersNeverSaysThatALogEnds` |
| T4 | The same at 40 seats, from a cut alone | 13 seats can acknowledge, and the other 27 made the count for an end | Without the author's word, the silent seats must be unable to store a page. `theRestNeverSayThatALogEndsWhileAThirdOfTheSeatsWriteOn` |
| T5 | Each read that reached a stolen log's end was a 503, also after retiring the key | Receipts for a page beyond a gap | Handed to the work on repair. The scenario is `page-beyond-a-gap` |
| T6 | At 40 seats, with no liar, entry 2 was acknowledged twice, for different requests | T4's count, in a start after a snapshot, with the page at 12 stand-ins | T4's rule. `aSnapshotWaitsForTheStandInsThatMayHaveStoredAPage` |

Each named test failed before its fix. For T1, stopping the mark would alone do only while most seats are witnesses (by reading).
The rule of T4 and T6 costs time: at 40 seats, 9 seats down across most cells now hold up a start after a reboot, where it took 13.

## What is open

**T7-minority.** Above 32 seats an acknowledgement needs f + 3 seats in most cells, but ends, starts and final heads are counted as if it needed a majority.
T4 and T6 close that only where the holders are honest. At 40 seats, let 6 liars and 6 honest witnesses store a page, and cut off the honest ones.
Reads then end before the page (`liarsThatDenyTheirReceiptsEndNoLogEarly`), and with the author's key they give a forgery in its place
(`aThiefDisplacesNoPageThatAMinorityHasStored`). Both are in memory only. No rule for readers helps, since liars with two honest seats can store a page.
The cure is in the acknowledgement: wait for a majority of a large private sample, as [the second core's stand-ins](recovery-quorum.md#stand-ins) did, or for marks in heartbeats. Neither was tried.

By reading, and not played:

- A seat that has lost `last-seal` still endorses heads. So does a new key before it has learnt the past, and that also answers for a log's end. Each then counts as one of the f.
- After T1's kill, marks stay on a page that nobody has. Entries between the last final head and that page may have no proof.
- In a large mesh, the end of a log whose author is gone now takes a question to every seat.

## The runs

All but one are `lab/promises/check.py` scenarios, on 7 cores of a machine whose load was mostly over 100. Each ran once. "Before" is 956cccab with the liars added.

| scenario, seats | commit | result |
|---|---|---|
| `forkers`, 11 | before | No false block or lift. Five reports, all about the captives' own later entries: the forks' three, and a retry that the liar logged again, which it now refuses |
| `squatted-page`, 7 | before | **T1** |
| `unstored-head`, 7 | before | Passed with the kill 0.2 s after the marks were saved. With 0.3 s, **T1** |
| `put-back`, `lost-marks`, 7; `island-of-witnesses`, 40 | before | Void. I ran 79 nodes at once, and starts took 50 s |
| `put-back`, 7 | before | Passed while the author also reached honest seats. With only the liar in reach, **T2** |
| `lost-marks`, 7 | before | **T3** |
| `island-of-witnesses`, 40 | before | **T4** |
| `page-beyond-a-gap`, 7 | before | **T5** |
| `stolen-past`, 7 | before | Passed |
| `stolen-after-a-cut`, 7 | before | No forgery and no false end. The split entries were 503s, which is [P4-disputed](../docs/limits.md#reads), so the scenario now demands only those before |
| `squatted-page`, `unstored-head`, 7 | efdc2ea3 | Void: an error in the script |
| `squatted-page`, `unstored-head`, `put-back`, `lost-marks`, 7 | efdc2ea3 | Passed |
| `stolen-past`, `stolen-after-a-cut`, 16, with 2 liars that store nothing and lie about ends | efdc2ea3 | Passed |
| `./repmesh check`, 7, 1 liar, 20 verdicts/s for 90 s, seed 5 | efdc2ea3 | Passed |
| `island-of-stand-ins`, `island-of-witnesses`, 40 | 92c3e26a before its last rebase | Void: the islands did not acknowledge. The first had too few seats, likely since a slow start had made more of them holders, so the script now waits. The first posts got 503s |
| `island-of-stand-ins`, 40 | the same | T6 is gone: the author refused all 8 posts, and nothing was lost. **The run fails `returns`** 11 times: the stand-ins were stale behind two partial cuts, which the judge does not add up to a whole one |
| `island-of-witnesses`, 40 | the same | T4 is gone: the reads were 503s, and whole after the cut. **The run fails `ready_is_safe`:** 5 nodes that were ready gave 503 to their first post. Not traced |
| `page-beyond-a-gap`, `squatted-page`, 7 | 2534fc01 | Passed, so T5 is gone |

Not run: T6 on processes before its fix; liars or a stolen key on 40 processes; power cuts on processes; the orders `hide-papers`, `bridge`, `desist`, `post` and `flood-out`;
most tricks; and the second core's hostile processes after this change. No honest node was called forked in any run, but nothing was aimed at that beyond the snapshots.
`aHeardPageThatAPowerCutTakesFromEveryDiskLeavesThePastReadable` passed even without the witnesses' rule. It has since been given a direct check of the final head, which was not tried without the rule.
So only `unstored-head` shows that half of T1.
