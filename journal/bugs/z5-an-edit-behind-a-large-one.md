# Z5: an edit of the node's table behind a large one went unnoticed

**Found by** an independent tester who attacked the fixes of the connectors, on real processes.

**How it showed.** One `nft -f` added 5,000 elements to another table, and then changed the node's. The change stood.

**Cause.** The kernel had no room for the events, and the node ignored that.

**Fix.** After lost events the node refills its table, at most every 5 s, and less often the larger it is. That is not counted as a failure.

**Test.** `NftablesIT.alsoIfTheKernelHadNoRoomToTellOfThem`.

**Cost.** Beside a neighbour that keeps flooding, repeated rebuilds, for which new blocks wait. At 400,000 that is 3 to 4 s in each minute, and an edit can stand for that minute.
