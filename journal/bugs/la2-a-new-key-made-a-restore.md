# LA2: one new key made two lost disks count as a restore

Found by an independent tester of the logs and clocks, on real processes. It came with the fix of [OA1](oa1-a-holder-with-a-new-key.md).

**How it showed.** Of an entry's holders among 7 honest seats, one was dead and two were wiped. A seat that never held it got a new key. The author was put back from a snapshot, and acknowledged entry 1 again.

**Cause.** A node stops waiting for silent seats where most who answer, and three at least, have lost their disks. The new key counted as the third. So a mark that was meant to add caution ended the wait.

**Fix.** The first start of a new key is noted apart, in `new-key-at`. In a `Tail` it shows only as a loss that the notes do not cover. So it is still a reason to wait, and no sign of a restore.

**Test.** `LastSealTest.aNewKeyDoesNotMakeARestoreOfTwoLostDisks` fails without it.

**Cost.** One more small record on the disk. A node that was down while most seats got new keys waits for a silent seat, or for `repmesh recover`.
