# Writing a log: a tail, and one round of receipts

*Status: partly replaced by [two-ways-to-acknowledge](two-ways-to-acknowledge.md) and [long-tail](long-tail.md). Subject: logs.*

## The problem

The second core drafted a page, had it held, sealed it and had it held again. Any start had to ask the mesh whether a draft had been sealed.
With 2 of 7 down, a rolling restart stopped every post. With every fsync at 50 ms an acknowledgement took 0.6 s, and at 500 ms 44% of posts failed.

In the third core the author syncs a page beside its key and sends it until it is stored. Nothing is withdrawn, so a start has nothing to decide,
unless the whole machine may have been put back. The rule for [three honest copies](three-copies.md) is unchanged, and is one formula:
the author's own receipt, holders in cells that have most seats, and proof of two honest others. Where each seat is a cell that is a majority and f + 3.

## Choices

| question | taken | other options, and what is against them (by reasoning, unless a number is given) |
|---|---|---|
| Pages in flight | Up to 4, all whole in the tail, acknowledged in order | One at a time makes every verdict wait for the last page's slowest receipt. Keeping only the newest in the tail leaves a gap after a wipe (Spin) |
| What a receipt waits for | The page, and beside the key the holder's mark and the page's number | With marks synced only for checkpoints, a wiped holder tells a snapshot that its log has ended (Spin). The price is a second, parallel fsync. The second core's times of lost disks, and their exceptions, are gone |
| The boot marker | It names the last page sent | A constant would vouch for an old copy of `last-seal` within the boot |
| Idempotency keys | Key to page number, in a file beside the key; the newest ride in the tail | Reading them back from the log stops all keyed posts while one page is out of reach. That is now only for a lost file |
| A retry of a logged key | Its page is stored again before the 200 | Answering from the index is quicker, but may acknowledge what fewer than three disks still hold |
| Whom a reboot asks | Witnesses and keepers first, 16 a tick. 150 of the first 168 stand for the count | The count alone is 2,099 answers at 3,000 seats, and a link for each |
| A proven forker | Neither writes nor is stored | The key has no weight anyway, so a rule for following a final rival would buy nothing |

The second core waited for most *seats* up to 32 of them. That was a switch on size, and is gone. From 17 to 32 seats a snapshot's hidden page is now found as in a larger mesh: with one lying witness, but not with any number.

## A thief's rival

A holder passes a page to its cell, marks it, and syncs the mark before its receipt. Where every seat is a witness, the holders' marks then keep a rival from the count that makes it final.
In a large mesh the holders are too few for that. The page is safe once it has spread, and a key that is stolen sooner, or behind a cut, can make a rival final.
Waiting for most seats' marks would close that, at 1,500 receipts for each page. So the rule is weaker: no holder overwrites a page for its author, and the fork is proved.

## What the model changed

The first version of the code came before `model/logs.pml`. Writing the model showed two holes in it, both after a second snapshot, and both are now planted variants.

- Answers gave only a page number. The author could follow a page that had been in flight, and take the holders of its acknowledged rival for agreeing. They now name their mark.
- A retry could be acknowledged while the author was still asking. I had mended that in the code and not in the model, and Spin found the repeat in 504,642 states.

I guessed that refusing receipts to rivals is what stops a thief. Without it the thief's check still holds (77,531 states). It matters after a snapshot, where the author itself makes the rival.

## Mistakes found by reading

- Keepers were narrowed at the moment of the proof, when the slower half had not answered, so a sample that an outage had widened would have stayed wide. One stored page at a time is now watched until its patience ends.
- Once holders could keep a page without its requests, a liar could have given that to an author that was put back, and a retry would have been logged twice. An author follows only whole pages.

## Slow disks

An acknowledgement waits for two fsyncs in a row, the author's and a holder's, and for any that is under way at the holder.
At first a holder also began no batch until the last had ended. Now it asks the disk at once, and only the list beside the key is saved one at a time.

Ten real nodes took 150 verdicts a second each, with every fsync delayed by a preloaded shim, on 12 cores of a machine whose load was 30 to 40. Each row is one run, with two spells of 25 s at 50 ms and one at 500 ms.
So the gain is a hint, and no measurement of its size.

| a holder's batches | 50 ms: median | p99 | slowest | 500 ms: median | p99 | posts that failed |
|---|---|---|---|---|---|---|
| one at a time | 0.178, 0.172 s | 0.317, 0.279 | 0.404 | 1.52 s | 2.04 | 0 of 179 |
| **overlapping** | 0.162, 0.157 s | 0.236, 0.210 | 0.311 | 1.51 s | 1.98 | 0 of 178 |

A later run of the overlapping version, which shared its cores with a second mesh, had a median of 0.213 s and a p99 of 0.562 at 50 ms.
With every fsync at 2 s, about half the tries got a 503, and their retries a 200 (one run, one batch at a time).

## The old bugs

| bug | test, or why it cannot arise |
|---|---|
| five-of-seven | `StartTest.fiveOfSevenWriteAfterAllHaveCrashed`, `aRollingRestart...`; after a reboot, `afterARebootFiveOfSeven...` |
| I3 | `StartTest.oneDeadSeatAndOneThatHasLostBothFolders...`, `oneDeadSeatAndThreeWipedOfEight...` |
| N5, N5-held, V6 | `StartTest.aConfirmationInTheTailHoldsUpNoVerdictAtAStaleNode`, `PostingTest.aStaleNodeSignsNoConfirmation`. Nothing is withdrawn |
| K1 | `StartTest.anOldTailWithinOneBoot...`, `aKeyWithoutItsTail...`; `PostingTest.aPageThatWasSignedInACut...` |
| K1-snapshot, I1, LA2 | `StartTest.aWipedHolderStillKnows...`: a wipe no longer takes a receipt. What is left: `snapshotsOfTheAuthorAndOfTheOnlyHolder...` |
| I2 | `StartTest.aHolderThatHasLostBothFoldersDoesNotCount` |
| OA1, TF1, a grown roster | `RecoveryQuorumTest`, on the rule alone |
| K3 | `HoldersTest.whereEverySeatIsAWitness...`: three of three |
| C1 | A holder refuses a page whose entry numbers or allowance contradict its neighbours on the disk. Reads prove their pages |
| C7 | `RetryTest.aNewKeyNeedsNoOldPage` |
| K4, V7 | The last 250,000 keys are kept whatever their age. A retry whose page is archived gets a 503 |
| O17 | `StartTest.aRetiredNodeDoesNotSayThatItWrites` |
| O1 | A tail of another log bars the key from writing. No test yet |
| Y4 | `RetryTest.aRetryIsNeverToldThatNothingWasLogged...` |
| E9, C6 | A receipt waits for the list: `StartTest.aWipedHolderStillKnows...`, `KeptPagesTest` |
| E9-author | An author names no heir for a retired keeper. [Seats volunteer](final-heads.md#three-honest-copies) |
| pages far apart, flooders | `HoldersTest.pagesFarApartBeginFewVolumes`, `oldStampsBuyAFlooderNoRoom` |
| N2 | By design: up to four pages wait in the tail with their stamps, and count only for what is left of their life |
| L6 | Open, until volumes are spread with an erasure code |
| attempts overflow | There are no drafts to count |
