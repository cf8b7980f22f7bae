# marked-page-lost: a liar's page and a power cut keep the mesh stale

**Found by** a model that read the rules of the ceiling, and confirmed by a test.

**How it shows.** A liar gossips a page, asks for marks, and has nobody store it. All nodes lose power before a holder has stored what it heard, which takes a second. The liar stays away, so not every seat can say that it lacks the page. No node is fresh until the page expires, or an operator gives it up.

**Cause.** A seat syncs its mark, but not the spool that has the page. After a start it must take every saved mark for a receipt.

**Fix.** Each commit of the journal first syncs the spool, and fails if that does, so the disk's failure, retry and watch for hangs all cover it. Both files of marks are encoded first, and written only after such a commit. The spool used to drop records in silence when it was short of room. Now it refuses them as they are put, the page is not marked, and for room it deletes only segments whose pages are no longer awaited. A start syncs the segments before it replays them.

**Cost.** A receipt waits for two syncs in a row, where they ran side by side. With one batch of receipts at a time, a post took six to eight syncs and `PostingTest` failed. So batches overlap, and the saves that wait share a write. With syncs of 500 ms the author then took the slow receipts for an overload, and the slowest post took 2.7 s. Its pace now leaves out one sync of its own disk. A cap on the pace was tried first, and gave 2.5 s. The syncs cannot run side by side: a mark without its page would look the same as one whose data folder was put back after the receipt.

**Tests.** `UnsyncedPageTest`, `FileSpoolTest`. The first used to empty the spools after the cut, since no real one was synced. It now cuts the power at twelve moments, under a data folder that syncs nothing, and with full spools.
