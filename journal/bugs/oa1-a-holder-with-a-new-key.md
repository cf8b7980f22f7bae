# OA1: a holder with a new key let a snapshot fork

**Found by** an independent tester of operations, on real processes.

**How it showed.** Of an entry's holders among 7 honest seats, one was dead, one wiped, and one rebuilt with a new key, as the runbook says. Its author was put back from a snapshot, and acknowledged entry 1 again.

**Cause.** A new key has an empty record and an empty disk, so it noted no loss. Its word that it held nothing counted as that of a kept disk.

**Fix.** The first start of a seat's new key is a lost disk (`LostDisk`).

**Tests.** `LastSealTest.norDoesOneThatIsRebuiltWithANewKey` fails without it. The two after it guard a new guest, and what must still be written.

**Cost.** A node that was down while keys were replaced can wait for a silent seat, as in [I3](i3-one-dead-and-one-wiped.md), even if the new keys have the old data folders.
Keys that first ran before this fix are not covered. At first a new key also counted towards a restore of the mesh, which was [LA2](la2-a-new-key-made-a-restore.md).
