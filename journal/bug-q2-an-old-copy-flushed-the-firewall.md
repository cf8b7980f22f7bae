# Q2 = U3: an old copy of the data folder flushed the firewall

**Found by** an independent tester of the clients and connectors, on real processes, and by one of the operator's tools.

**How it showed.** A node was started on a backup that was older than a lease. It emptied nftables and the list while it was still `syncing`.

**Cause.** The old ledger said that the lease had run out, so the enforcer swept at once.

**Fix.** Every enforcer has the second ledger beside the key, which bouncers and BIRD had, and the newer one is read.

**Test.** `EnforcerTest.anOldCopyOfTheDataFolderNeitherFlushesADeviceNorBringsBackABlock`. The cases of `NftablesIT` that lose the disk now delete the second ledger too, so they still start with none.

**Cost.** A second write of each change.

**What is left,** from reading. If the folder beside the key is put back too, it flushes as before. A list file that is part of the old copy keeps its old lines until the node is fresh, but for [allowed ones](bug-z1-an-allowed-stray.md).
