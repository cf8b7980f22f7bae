# Q2 = U3: an old copy of the data folder flushed the firewall

**Found by** an independent tester of the clients and connectors, on real processes, and by one of the operator's tools.

**How it showed.** A node was started on a backup that was older than a lease. It emptied nftables and the list while it was still `syncing`.

**Cause.** The old ledger said that the lease had run out, so the enforcer swept at once.

**Fix.** Every enforcer has the second ledger beside the key, which bouncers and BIRD had, and the newer one is read.

**Test.** `EnforcerTest.anOldCopyOfTheDataFolderNeitherFlushesADeviceNorBringsBackABlock`. The cases of `NftablesIT` that lose the disk now delete the second ledger too, so they still start with none.

**Cost.** A second write of each change.

## If both ledgers are put back

Found by reading. It flushed as before.

**Fix.** A ledger's age is no reason to sweep: that waits until the node is fresh, or has run for a lease. A ledger whose lease has ended counts as missing, and nftables and BIRD end their leases themselves.
A list does not, so it is still emptied at once, unless it has a line that the ledger does not name. Bouncers are treated as before.

**Test.** `EnforcerTest.norDoOldCopiesOfBothLedgers`, and the three after it.

**Cost.** After an outage of over a lease, `GET /v1/enforcers/list` answers 503 until the node has caught up. At a node that cannot catch up, entries that no ledger names stay for up to a lease from its start.

## Left: Q2-same

A list that has gained no line since the backup, or is put back with it, is still emptied at the start. No fix exists for one that is put back. In one world the node was down for a day, and its lines must go, since their lease has ended. In the other it was down for a moment and was put back a day, and they must stay. The ledgers, the list and the clock are the same in both, and no peer need be in reach. For a list that is merely unchanged, the file's date could tell them apart if the node renewed it; that was not built.
For the same reason, what a younger backup names is taken back when its lease ends, if the node has not caught up by then, and bouncers lose what an old one names.

**Test.** `EnforcerTest.aListThatHasGainedNothingSinceTheBackupIsKeptToo`, then expected to fail. `aListIsEmptiedAfterAnOutageOfOverALease` is the first world.

## The second attempt

A node that is sure now dates an empty file beside the list at each renewal, and a list with a recent date is kept. The list's own date would not do: every start rewrites it, and touching it wakes its watchers.
Bouncers end leases themselves, so what an outdated ledger names is now lifted only once the node has caught up, or the network is allowed. The test above passes. A list that is put back with its folder is in `docs/limits.md`.
