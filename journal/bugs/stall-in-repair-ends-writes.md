# stall-in-repair-ends-writes: a stall of 8 s during repair ended all writes until a restart

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** A wiped node was refilling 109 MiB when its syncs stalled. It gave its disk up for good.

**Cause.** Repair put pages as fast as they came. Once 64 MiB wait behind an overdue commit, the journal must drop one, and then no later sync is true to its word.

**Fix.** Each of the 8 passes waits for a sync after each MiB. The other writers of pages, receipts and heard pages, come at the mesh's rate and stop once the disk is overdue.

**Test.** `RepairTest.repairFetchesOnlyAFewMegabytesWhileItsDiskStalls`.

**Cost.** One sync for each MiB of repair.
