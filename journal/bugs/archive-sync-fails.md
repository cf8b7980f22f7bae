# archive-sync-fails: three ways to archive pages into nowhere

**Found by** a model that wrote none of the code, reading the store.

**How it showed.** A volume was deleted though the archive's disk had not kept it, as after a failed sync. Pages went under a mount point whose disk was not mounted. `/var/tmp` was taken, which the service has to itself until it stops.

**Cause.** A sync that succeeded was taken for a lasting copy.

**Fix.** Each copy is read back past the kernel's cache before its volume is deleted. A folder that this node has archived to must still hold an archive. `/tmp` and `/var/tmp` are refused, unless the data folder is there too.
A mount point that was never mounted still looks like any empty folder. So does a disk that all holders share: [a limit](../../docs/limits.md#logs).

**Test.** `ArchiveTest.aCopyThatTheArchivesDiskDoesNotGiveBackIsNoCopy`, `anArchiveThatIsNoLongerMountedTakesNothing`, and `FileDiskTest.nothingIsArchivedIntoATemporaryFolder`. No test fails a real device.

**Cost.** Each archived volume is read once more. A new, empty disk needs a new folder's name.
