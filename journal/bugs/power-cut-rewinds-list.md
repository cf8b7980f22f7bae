# power-cut-rewinds-list

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** After a power cut, the node put a lifted prefix back into a right list, and took a live block out. So it did after a restore from a backup whose clock had been ahead. The list itself could be empty after the cut.

**Cause.** Only the bouncers' ledger was synced, and only for bans, though every start trusts its ledger. Of two copies the one with the later time won.

**Fix.** Every change of every ledger is synced, and so is a list before it is renamed. The data folder's copy does not win by a time that has yet to come.

**Test.** `DeviceLedgerTest.everyBanAndLiftIsSynced` and `aBackupFromAClockThatWasAheadIsNotTheNewerCopy`, which failed before. Only the case on real processes shows the empty list.

**Cost.** A change reaches a device two syncs later, or three for a list. A slow ledger holds it up for 1 s at most.
