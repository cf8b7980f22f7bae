# archive-name-not-synced: after a power cut, `archive read` could miss later damage

**Found by** a model that wrote none of the code, testing disks.

**How it showed.** The archive's disk lost power just after a move, and the volume was named `1.part` for good. When that file was later cut in half, `archive read` gave half the entries and exited 0.

**Cause.** A reader of an archive goes by the name `.full`. The store still treated that name as a hint, and neither checked nor synced the rename.

**Fix.** A copy counts only once it has that name and its folder is synced.

**Test.** `ArchiveTest.aVolumeStaysUntilItsCopyIsDurablyNamedFull`.

**Cost.** One more sync for each archived volume.
