# P1: a true page bore out a forged one across archived pages

**Found by** [an independent review](../review-logs.md).

**How it showed.** One captured seat asked a node that was no witness to keep a forged page in an archived place. The node then fetched the true pages
after the archive. A read there that was not local answered 200 with the forged entry, followed by the true ones.

**Cause.** Where a reader's disk has an unbroken run, only its last page is put to the other holders. Archived pages counted as part of such a run, though no hash leads across them.

**Fix.** The run must really be on the disk (`Vault.holdsAllBetween`). Otherwise every page is put to the holders.

**Test.** `ForgedPagesTest.aTruePageDoesNotBearOutAForgedOneAcrossArchivedPages`.

**Cost.** One look-up for each volume that a read spans. Nothing is known to be left.
