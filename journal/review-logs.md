# Review of the fixes to promise 1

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
| A forged page and a true one around an archive | Broke a read: [P1](bug-p1-forgery-across-the-archive.md), fixed |
| Keepers of a forged branch that become witnesses | Broke a read: [P2](bug-p2-new-witnesses-vouched.md), fixed |
| Witnesses that say falsely that they have archived | Stops the reads of an honest log: [P3](bug-p3-liars-say-archived.md), fixed later |
| A roster that seats a guest, published at a wiped node | A second log: [O1](bug-o1-a-guest-is-given-a-seat.md), fixed unless the key is stolen too |
| Branding an honest key by entry numbers (read) | Held. Both headers need its seal, and its numbers never fall |
| Making an honest node erase its last seal (read) | Held. It takes a later seal or draft of its own key, and neither exists before the record is synced |
| A power cut between the record and the vault, or in an upgrade; a full disk (read) | Held. A majority has the draft by then, the disk is marked after the record, and a failed write is repeated |
| Padded or foreign pages in a poll (read) | Held. A page is checked against its header as it is decoded |

From reading: a power cut could [spoil the list of kept pages](bug-torn-list-of-kept-pages.md), fixed.
