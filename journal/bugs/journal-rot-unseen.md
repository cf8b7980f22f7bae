# journal-rot-unseen: nobody looked for rot in the journal

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** A page rotted in two nodes' journals. Both said `repaired`, the third disk was replaced, and the entry was gone.

**Cause.** The background check read only volumes. A quiet node keeps all since its start in the journal, and serves it from memory.

**Fix.** `JournalScrub` reads the journal back. A damaged record is written again if it is still in memory, and otherwise counts as missing, so that repair fetches it.
The kernel's memory hid rot in the same way, for volumes too. Both checks now evict a file from the page cache before they read it.
That works on ext4, XFS, Btrfs and F2FS. No test damages a device beneath the page cache.

**Test.** `JournalScrubTest`.

**Cost.** Up to 0.25 MiB/s of reads for the journal. The volumes' 1 MiB/s now come from the disk.
