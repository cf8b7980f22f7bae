# full-disk-vote-forgotten

**Found by** a model that wrote none of the code, testing the fix of [wiped-majority](wiped-majority.md).

**How it showed.** Two seats that could write nothing helped to certify a block. After their restart, in a cut, five nodes were `fresh` without it.

**Cause.** A seat went on naming what it could not save, and its old copy then passed for downtime.

**Fix.** While both folders report a failure, a seat's vote is empty and is met by nobody. What it names before its first write fails can still be lost, as in a power cut.

**Test.** `SavedHistoryTest`

**Cost.** With both folders failed at over 40% of the seats, the mesh says `stale`.

## The window

The case came back once claims were quicker: 3 of 4 runs failed. A seat's data folder had failed, but it had written nothing beside its key since, and so still voted.

**Fix.** Once its data folder fails, a seat writes beside its key, and votes again only when that has synced. The case then held in 5 of 5 runs.

**Left, as [unsynced-vote-forgotten](unsynced-vote-forgotten.md), whose fix has since replaced this one.** A seat that loses power, or whose disk fails just after its vote, still forgets it. A sync before each vote would not do: an endorsement is not yet a certificate, so a start could not show its block. Nodes would have to wait until W seats name the certificate as synced, which is one more round for every block.
