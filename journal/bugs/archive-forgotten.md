# archive-forgotten: archived pages passed for lost after all disks were replaced

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** All nodes archived, and their disks were replaced in turn. The last warned of too few copies for good.

**Cause.** Only the disk that had archived a page said so. A new disk believed that, but did not pass it on.

**Fix.** If every holder has answered, none gave the pages, and enough had archived them, a node saves that word and repeats it.

**Test.** `KeysAndArchivesTest.archivedPagesAreNotMissedOnceEveryDiskHasBeenReplaced`.

**Cost.** One small value in the data folder. It keeps one stretch for each log.
