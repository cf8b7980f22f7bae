# archive-makes-read-error-last: a passing read error failed the disk until a restart

**Found by** a model that wrote none of the code, testing [the fix of the archive](archive-sync-fails.md).

**How it showed.** Reads failed for 3 s while the archiver ran. The node then took no verdicts until it was restarted.

**Cause.** That fix read its note with `Disk.load`, which is for a start, and gives up the disk on an error.

**Fix.** The note is a file beside the key, and the archiver loads no value.

**Test.** `ArchiveTest.aRunThatMeetsAReadErrorLeavesTheDiskInUse`.

**Cost.** None.
