# K2 (L4): liars handed a wiped witness a forker's other branch

**Found by** the outside checks of `237feff`.

**How it showed.** With 12 liars among 64 seats, all witnesses of one log, a wiped witness stored the other branch and said `repaired`, with no warning.

**Cause.** `BranchCheck` kept the branch that most holders had.

**Fix.** Where holders differ, a branch is kept or fetched only if most witnesses show it, and more than can be liars. Otherwise the log is named in `short_of_copies`, and the pages that the node has fetched are in doubt.
It then answers a local read of them with 503, does not count as a copy, and is no vote for them.

**Test.** `RewrittenHistoryTest.liarsWhoAreMostOfTheHoldersCannotHandAWipedWitnessAnotherBranch`.

**Cost.** Above 80 seats a contested log is not repaired. Its pages stay on the honest disks that had them, so heed the warning before replacing more.

Before the fork is proved, and at a keeper, a local read [gives no page that the holders do not bear out](c1-pages-beyond-the-end.md#local-reads-c1-local-k2-unproved-k2-keepers).

**A wiped keeper (K2-keepers)** also said `repaired` with the other branch, so disks that were replaced in turn could all come to hold that. It now asks every seat for the last pages that it gave receipts for (`RestoreCheck`).
If one shows others, the fork is proved and the log is named in `short_of_copies`. `ForgedPagesTest.aWipedKeeperTakesNoOtherBranchWithoutAWarning` shows it.
It costs a node that has lost its disk one question to every seat for each log that it keeps, and so a link to each, before it is `repaired`. A disk that was only rolled back does not ask.

**What is left.** A node whose check passed before anyone showed another branch warns later, but does not withdraw its vote.
