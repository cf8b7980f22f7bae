# Review of the fixes to promise 1

*Status: deleted design. Subject: testing.*

By someone who wrote none of them. All of it ran in the simulator or was read; none on real nodes.

## Changed tests

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `HiddenPageIT`, for the outside `wipe_then_restart` | Yes: its island of 7 in 20 cannot acknowledge | It keeps the whole story, and adds wiped holders, a 503 for every post, and exact numbers. But it tried a wrong 200 again until it was right. Now the first answer counts. It still gives the healed mesh 90 s for each step, where the old one read after 20 s |
| `LostDiskTest.aPageWhoseStandIns...` | Yes: it demanded a second signing | Yes: no other header under that number, and the vault has that page |
| `RecoveryTest`, four set-ups | They lacked the record | One was not: in `aCopyOfADraft...` the record alone now makes the node wait. `soItDoesThoughItsRecordKnowsOfNoPage` restores that case |
| `BackfillTest`, `HistoryBudgetTest` | Yes: their stubs served forks | No assertion or limit changed |
| `ArchiveCommandIT` | Yes: it demanded C8 | Yes, and it also checks that the last hour stays |
| The simulator's excuse for archived pages | The fault is new | Those pages must read true or 503, and no honest disk may take another. It ran too seldom, since most seeds have no room for a capture. Now a run ends with one where it can |

## Attacks

| tried | result |
|---|---|
| A forged page and a true one around an archive | Broke a read: [P1](bugs/p1-forgery-across-the-archive.md), fixed |
| Keepers of a forged branch that become witnesses | Broke a read: [P2](bugs/p2-new-witnesses-vouched.md), fixed |
| Witnesses that say falsely that they have archived | Stops the reads of an honest log: [P3](bugs/p3-liars-say-archived.md), fixed later |
| A roster that seats a guest, published at a wiped node | A second log: [O1](bugs/o1-a-guest-is-given-a-seat.md), fixed unless the key is stolen too |
| Branding an honest key by entry numbers (read) | Held. Both headers need its seal, and its numbers never fall |
| Making an honest node erase its last seal (read) | Held. It takes a later seal or draft of its own key, and neither exists before the record is synced |
| A power cut between the record and the vault, or in an upgrade; a full disk (read) | Held. A majority has the draft by then, the disk is marked after the record, and a failed write is repeated |
| Padded or foreign pages in a poll (read) | Held. A page is checked against its header as it is decoded |

From reading: a power cut could [spoil the list of kept pages](bugs/torn-list-of-kept-pages.md), fixed.

# Second review: reads, local reads, volunteers and set-backs

Again by someone who wrote none of them. The fixes that came of it have had no review of their own.

## Changed tests

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `StuckOrTwiceTest.aGuestsKeyThatIsGivenASeat...` | No | Stricter: the same set-up, and one more assertion |
| `KeptCopiesTest.soHasOneOfALogWhoseAuthorIsGone` | Yes: it forbade more copies | Yes: it still demands as many as before |
| `ForgedPagesTest.liarsCannotStop...`, `aWipedKeeperTakesNo...` | No | One follows the format, and one is stricter |
| `OldPagesTest.oneLyingWitnessCannot...` | No | Yes. Its reader was a witness before too, and the other case is marked |
| `TimeServiceTest.aSeatWhoseStamps...SaysThatItCannotWrite` | Yes: it denied what the test after it demands | Yes, for a seat that still waits |

## Attacks

| tried | result |
|---|---|
| A thief who gives another page to witnesses that were cut off | Altered an acknowledged entry in every read, and on a replaced disk: [P4](bugs/p4-witnesses-that-missed-a-page.md), fixed but for a 503 |
| A set-back that hides the true news from a wiped witness | Broke a local read: [P5](bugs/p5-news-that-leaps-a-gap.md), fixed |
| [C1-moment](bugs/c1-pages-beyond-the-end.md#the-newest-pages-c1-moment), [C3-silenced](bugs/c3-read-believed-the-author.md#what-is-left) | Each was said to have no fix, and the case in its test had one. Narrower cases are left |
| An upgrade in place of 7 real nodes, killed with 105 entries on their disks | Held. One node alone showed all 7 logs, and then every node read them, locally and not |
| Copies that `local=true` shows at the 200, on those nodes | Held for 326 posts: 7 from the first post after the start on, and 4 with three dead. A wiped node that had said `repaired` showed every log alone |
| A set-back to vote twice, to fork, or for a new allowance (read) | Held. A reporter counts once, entry numbers and hashes go on across it, and the allowance is forgiven once for each key |
| Searches by stamps after a set-back (read) | Held in the vault, the news, excerpts and inquiries. A head that is stamped ahead never looks silent, so such a log has no volunteers if its author dies then |
| Liars who stall a poll or a walk (read) | Held. A silent one costs a read 1 s, a short answer drops its source, and each read ends after 15 s |
| A short answer from a node that is stale, but has the news (read) | Held. It needs the same poll as a fresh node, and heads from more than liars can make a majority |
| The digest of request keys, the file of kept pages, `OtherLogs`, `said-archived` (read) | Nothing found |

## Asking every seat

By arithmetic, for 3,000 seats. None of it has been run.

- A read at a node that is no witness sends 3,000 questions for each 256 pages, and gets up to 60 copies. So does a local read at a keeper. The API bounds the entries that are being read and not the questions, so a read token could keep a node busy with reads of one entry each. That was [shown and bounded](bugs/reads-ask-every-seat.md) later.
- A wiped node asks every seat about each log that it keeps, all at once: 54,000 questions for 18 logs, and again every second or two until half the seats answer, which takes the 30 s of dialling. Each liar can add its own log to those.
