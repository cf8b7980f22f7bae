# unmounted-archive-not-refused: a node still archived under a mount point

**Found by** a model that wrote none of the code, testing [the fix of the archive](archive-sync-fails.md).

**How it showed.** It did so if it had once started before the disk was mounted, or had got a new data disk.

**Cause.** An idle run left an empty store there, which passed for the archive. And the note of a used folder was in the data folder.

**Fix.** Only a volume shows an archive. The note is beside the key, and is made whenever a run finds volumes in the folder.

**Test.** `ArchiveTest.anArchiveThatIsNoLongerMountedTakesNothing`.

**Cost.** None.
