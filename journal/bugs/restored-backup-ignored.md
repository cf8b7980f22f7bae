# restored-backup-ignored: a backup beside a newer store was never read

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** All disks were lost, and the nodes started empty. A backup was then unpacked into one data folder. The node started, said nothing, and the entries stayed lost.

**Cause.** Of several stores in a data folder, a node took the one that had changed last.

**Fix.** A node and `node --check` refuse a data folder with several stores, and name them. Merging them was not built: their named values would conflict, and repair refills whichever is kept.

**Test.** `FileDiskTest.aBackupThatIsUnpackedBesideANewStoreIsNotIgnored`.

**Cost.** A node whose folder already has two stores does not start until one is moved out.
