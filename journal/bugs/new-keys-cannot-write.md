# new-keys-cannot-write: new keys for most seats wrote nothing while one seat was down

**Found by** a model that wrote none of the code, testing the fixes of rosters.

**How it showed.** One of 7 seats was down, and the other six got new keys on their old disks. All were `fresh`, but four answered posts with 503 until the seventh returned.

**Cause.** A key that asks where its log ends believed newer keys only if half the seats still had their earlier ones. The later rows of one roster count as newer.

**Fix.** A new key says whether it has its seat's earlier disk, and then counts toward that half, as it does for a read. Its answer has the pages on that disk. All but f seats must still have answered.

**Test.** `TakeoverTest.newKeysOnTheirSeatsDisksWriteThoughAllOldKeysAreDown`.

**Cost.** One flag in `LogEnd`. If over half the seats get empty machines, they still wait for all, or for `recover`.
