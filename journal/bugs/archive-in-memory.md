# archive-in-memory: pages could be moved to a folder that a reboot empties

**Found by** a model that wrote none of the code, reading the archive.

**How it showed.** By reading: `archive move /tmp/cold` deletes the volumes from the disk, also where `/tmp` is a tmpfs.

**Cause.** A sync succeeds there.

**Fix.** A node refuses such a folder, unless its data folder is in memory too. A folder under a mount point that is not mounted is still taken. Its pages are then hidden, but not lost.

**Test.** `FileDiskTest.nothingIsArchivedFromADiskIntoMemory`.

**Cost.** None.
