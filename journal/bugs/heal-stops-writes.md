# heal-stops-writes

**Found by** [the run of 1,000 nodes](../full-size.md#a-thousand-nodes).

**How it showed.** After a heal, 638 nodes gave up their disks.

**Cause.** They saved 37 certificates as one value, and one over 64 MiB fails the disk.

**Fix.** [Those that do not fit get a value each](padding-erases-saved-history.md).

**Test.** `ClaimLogTest` saves and loads certificates of 1,000 and of 3,000 seats, and `LargeSavesTest` gives a real disk more than may wait. The heal itself has not been run again at those sizes.

**Cost.** The core waits for the disk meanwhile: on a fast one 0.1 s for 37 certificates of 1,000 seats, and 0.5 s for 3,000, in each of the two folders. By reading, a disk that writes under 13 MB/s would still be given up.
