# claims-have-their-own-sync

**Found by** a model that wrote none of the code, reviewing its design.

**How it showed.** Only in the code. A seat could say that it held a closing whose claims were on no disk. Beyond 64 MiB, claims that waited for a slow disk were dropped. A read that hung in `claims` held a start for good, and what a killed process had written there was never synced.

**Cause.** Claims had a thread, a retry and a failure of their own, and took no ticket of the journal. The simulated disk synced each at once, which hid that.

**Fix.** Each commit writes the claims first, and fails with them. A full queue holds the caller up, as it does for values. The replay is watched like other reads, and the next commit syncs the file that was written last. The thread, the retry and the rule that kept older slots during a failure are gone.

**Test.** `DiskContractTest` holds the real disk and the simulated one to the same contract. `FileSegmentLogTest` has the rest.

**Cost.** A disk that cannot write claims gives no receipts either. The core keeps claims back until it saves their certificate, so there are no more syncs than before.
