# full-disk-vote-forgotten

**Found by** a model that wrote none of the code, testing the fix of [wiped-majority](wiped-majority.md).

**How it showed.** Two seats that could write nothing helped to certify a block. After their restart, in a cut, five nodes were `fresh` without it.

**Cause.** A seat went on naming what it could not save, and its old copy then passed for downtime.

**Fix.** While both folders report a failure, a seat's vote is empty and is met by nobody. What it names before its first write fails can still be lost, as in a power cut.

**Test.** `SavedHistoryTest`

**Cost.** With both folders failed at over 40% of the seats, the mesh says `stale`.
