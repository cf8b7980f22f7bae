# O12: `allow add` was refused on a full disk

**How it showed.** The node went on dropping, and `allow add 0.0.0.0/0` failed. Found by an independent tester who followed the guides, on real processes.

**Cause.** The file was written first, and the list read back from it.

**Fix.** The network is put in force first. If the file cannot be written, or has a bad line, it stays in memory and is
saved as soon as it can be. The answer has `saved: false` and a warning, and so has the status.

**Test.** `LiveAllowlistTest.whatCannotBeSaved...` and `aBadLineInTheFile...`.

**Cost.** Two fields more in the answer.

**What is left.** A restart before it is saved forgets it.

## A list on the full disk

From reading: a list enforcer could not replace its file, so the network stayed in it. A reserve beside the file now holds as much room. When a line is to go and the disk is full,
the list is written into the reserve and the two change places, so whatever fills the disk gets none of the room. If there is no reserve yet, the file is overwritten in place.
New lines come as far as the file's last block has room, and the status says if some wait. An addition to the allowlist also ends a broken enforcer's wait for its next try.

**Test.** `CidrListTest.onAFullDisk...` and `evenIfTheDiskWasFull...`, on a real full file system.

**Cost.** The list's size once more on disk. On a full disk a reader can see a torn list: if it keeps the file open over two replacements, which are a second apart,
or reads during a write in place. The rest of a block that was cut may have to wait for room.

**Left.** A file system that copies on write may have no room even to overwrite. That was not tested; it would show as [F3-list](f3-allow-on-a-hung-disk.md) does.
