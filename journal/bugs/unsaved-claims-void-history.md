# unsaved-claims-void-history

**Found by** a model that wrote none of the code, testing faulty disks.

**How it showed.** No claim could be written for minutes, and then all nodes restarted. An older block was gone.

**Cause.** All three slots of certificates came to rest on claims that no disk had. A failed write of claims was not reported, nor tried again before the next claim.

**Fix.** That failure is the disk's, and the write is tried again every 5 s. While a disk has a failure, the two older slots stay.

**Test.** `SavedHistoryTest`, `FileSegmentLogTest`

**Cost.** None.

**Since replaced** by [claims-have-their-own-sync](claims-have-their-own-sync.md).
