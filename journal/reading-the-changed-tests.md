# Reading the changed tests and limits

*Status: a check. Subject: testing.*

**Problem.** The changes since `44783acd` altered decided rules, and with them over 200 files of tests and judges. A fault test may be replaced only by one as strict.
A model that wrote none of it read the differences. It did not read the Promela and Python models, nor the sensor's tests, beyond their lists of cases.

## The judges

| judge | verdict |
|---|---|
| `FreshnessJudge` | Sound. A spell now rests on the node's own count of its changes, as it rested on its own status before. The 30 s rule needs neither. A spell ends with the process, and begins one reading later than it did |
| `UnseenSleep` | Wider, as it had to be. It still excuses only a marked block, and only by the length of a suspension. It now also covers a block that comes back |
| `WriteCheck` | Sound. It counts seats one by one, so it allows more than before where they answered at different times. It asks for W seats, and no longer excuses a retired key. It does not know the two paths, so a 200 on W marks alone is left to `SecondPathTest` |
| `Referee`, `VerdictReach`, `judge_logs.py`, `record/check.py` | Stricter: excuses were deleted. `RosterCheck` now waits for W old seats, as decided |
| `CustodyCheck` | One new excuse: a node that a cut kept from the true page may store a forgery. Only the new scenario of a thief uses it |
| `BlockCheck`, `NodePoller`, `driver.py`, `Api` | As strict about missing blocks. But they leave an uncertified quorum out of a fresh node's list, where it used to turn into a block after 7 s. So nothing notices one that stays too long. The simulator does check why each begins |
| the benchmark | Its code and its page are unchanged. Only a certificate now counts as a block, which is stricter. The rig's peers send ceilings, as real ones do. `large` lost its limit on the heap, so it shows leaks less well |

## Tests that had become weaker

| test | what had happened | now |
|---|---|---|
| About 90 assertions in 36 classes | They said "no `block`", and had not been touched. Without W seats nothing is a `block` any more, so many could not fail | They say "not listed", which includes a `local` quorum. All pass |
| `SparseLinksTest`, `FloodedRepairTest` | The first allowed a retry, and the second began its delay later | Both are as they were, and pass: checkpoints have got quicker since. The limit is now near a second of delay |
| `ArenaTest` | Its bar went from 85% to 80% | It has both. The higher is a known bug, since the arena still exits 1 |
| `DeviceDriftTest` | The replicas' key became a declared one | It has both, and the undeclared one is a known bug |

## Weaker by a decided rule

- **Renewals that wait** (`LateForksTest`, `LostAccusersTest`, `RosterChangesTest`, `RuleChangesTest`). The successors show that no end goes back, and that a fork gives what never voting would. The limits did not name the lost renewal, and now do.
- **`many-lifts-late`.** Five of seven must be up to acknowledge, and so certify some lifts as they post. Real processes cannot lose only their claims. `OwedWorkTest` does, and keeps the strict case.
- **`TakeoverTest.aRetiredSitesLogDoesNotEndWhileItsLastHolderIsDown`** used to end with every node reading the entries. After a forced roster only the holder has them. The limits said that they stay readable, which is corrected.
- **`FreshButWrongTest`**, for a quorum that was half acknowledged; **`UpgradedFindingsTest`**, where old verdicts are no evidence; **`WaitingPagesTest`** and **`OwnBlocksAfterNewKeyTest`**, since nothing is restated.
- The tests that went from 4 of 7 to 5 of 7 reach the same state. `SplitLogTest` demands more than what it replaced.
- The mark of new-key-roster-waits came off because its seed passes. Seeds move with every change, so that alone shows little.

## Limits that were bugs

A limit needs two situations that look the same. These had a known cure, or no such argument, and are now in [the README](../README.md#known-issues).

| id | why it is a bug |
|---|---|
| split-page-forgotten | The hashes could be saved with each receipt. With the power cut 0.5 s after the thief's pages, the page was not final 900 s later. [Fixed](bugs/split-page-forgotten.md) |
| forgotten-seal | The seat could [ask others first](attacking-the-rules.md#a-change-of-roster). Among 5 seats with no liar, the closed term gave a 200, after a retirement and after a growth. Those nodes said `stale`, and the page turned final at the heal. No loss was shown |
| upgrade-without-heads | A start could refuse without them, as it does above 16 seats |
| retry-logged-twice | A 503 for good would be safe, and a wrong answer ranks above availability |
| slow-links-refuse-posts | With 6 of 10 seats, 20 posts of 20 got a 200 at 0.7 s of delay, 18 at 1 s, and none at 1.4 s. With all ten, all did at 1.4 s |
| captured-witnesses-stop-writes | It breaks item 27 of the promises, and no argument was given |
| order-still-matters, lies-go-unscored | Both come from how the tables are kept |
| unseen-replicas, relay-mixes-routers | The node or the sensor guesses where it could refuse |
| evidence-fills, lower-quota-drops-verdicts | They were only in the journal and the page on sizing |

Of these, only the four with a test were played. The rest are as their authors described them.

## Planted bugs

Twelve patches no longer applied, and are ported. All 46 apply and compile.
The simulator catches ten of the twelve. The other 34 were not played again.

**It does not catch `never-withdraw` or `vouch-under-other-seats`.** Both are played by the scenario `outgrown-roster`, which passes all ten seeds with either.
So that scenario may no longer reach its case, in which a node takes a block on an old roster's word. That is not traced.
