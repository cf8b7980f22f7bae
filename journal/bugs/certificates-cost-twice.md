# Saving and counting votes made a late mesh later

**Found by** a profile, after `bench steady --nodes 100` had [broken the 10 s](../cost-since-32a8cf83.md#a-hundred-real-nodes).

**How it showed.** In a late mesh of 16 nodes, saving certificates took over 7% of the core's thread. In the rig at 100 seats, claims took 7.6 of a node's 24 syncs a second.

**Cause.** A late mesh has more claims in flight, so each vote is longer, and there are more certificates to save. Those were encoded once for each folder, into buffers that grew by doubling. Each claim was synced by itself in both folders.
And each reference in a vote was compared with all the others by a record's own `equals`, which is slow until it is fully compiled.

**Fix.** Both folders get the same arrays. Claims wait in memory until certificates are saved, and the journal waits for their one sync. `ClaimId` compares by hand, and a claim that a child covers whole is no longer counted at each tick.

**Test.** `CertificateCostTest`, `FileSegmentLogTest.recordsShareOneSyncWhichComesBeforeThatOfALaterValue`. No test counts the comparisons or the ticks' work.

**Cost.** A receipt that shares a commit with certificates waits for one more sync. A killed node fetches again the claims that no saved certificate covered.
