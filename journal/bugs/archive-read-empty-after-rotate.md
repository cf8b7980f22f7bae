# archive-read-empty-after-rotate: `archive read` printed nothing for a seat with a new key

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** After `roster rotate` it exited 0 with no output, though the archive had 4,096 pages of that seat.

**Cause.** A name meant only its last key, and no pages passed for an empty log.

**Fix.** It names the earlier keys that the archive holds, and exits 1 if it has no page of the key that it read.

**Test.** `ArchiveCommandIT.oldPagesLeaveARunningNodeAndTheirEntriesCanBeReadBack`.

**Cost.** A script that reads every seat from an archive gets exit 1 for those that have nothing there.
