# I2: a holder with an old data folder and no record told of no loss

**How it showed.** As in [K1-snapshot](k1-second-entry-one.md), an author was put back whole while one holder of its entry 1 was down. The other holder was rebuilt from its key and a backup of its data, without `last-seal`.
It told of no lost disk, and the author acknowledged another entry 1. Found by an independent tester of the logs, on real processes.

**Cause.** Without the record, `LostDisk` noted a loss only if the data folder was empty.

**Fix.** It notes one at every start without the record, unless the folder is from a version that kept none.

**Test.** `LastSealTest.norIfThatHolderHasAnOldDataFolderAndNoRecord`.

**Cost.** A seat that has lost only the record counts as a lost disk too, both for [the wait](i3-one-dead-and-one-wiped.md) and for the three lost disks that end it.
