# emptied-while-running: receipts for pages in a deleted file

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** A data folder was emptied under its running node. It went on giving receipts, so a 200 had two copies.

**Cause.** A deleted file that is still open takes writes and syncs.

**Fix.** After each sync, and every 5 s, the journal's name must still lead to the same file. Otherwise the disk has failed until a restart. That also catches a backup that is put back under a running node.

**Test.** `JournalScrubTest.nothingIsDurableInAJournalThatHasBeenDeleted` and `anIdleNodeNoticesThatABackupHasBeenPutBackUnderIt`.

**Cost.** One `stat` for each commit.
