# new-key-on-old-backup-votes

**Found by** a model that wrote none of the code, testing the fix of [new-keys-forget-debts](new-keys-forget-debts.md).

**How it showed.** A seat got a new key and an old backup of its data folder. In a cut with two seats that had been away, all three were `fresh` without a certified block.

**Cause.** A new key counted as having forgotten only on an empty data folder. But a data folder cannot show that it is current.

**Fix.** Every new key has forgotten. So that ordinary rotations need no wait, a node that has a data folder renames the history of the seat's last key after the new one. That has the certificates, and says whether they are complete.

**Test.** `SavedHistoryTest.norDoesOneOnAnOldBackup`, `SeatFilesTest`

**Cost.** If W seats are reached only with new keys that lack the old `last-seal`, and another seat is away, they wait for it or for `recover`. A snapshot of a whole machine passes for downtime unless its data folder is emptied, as the runbook says.
