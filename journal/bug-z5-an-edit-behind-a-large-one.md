# Z5: an edit of the node's table behind a large one went unnoticed

**Found by** an independent tester who attacked the fixes of the connectors, on real processes.

**How it showed.** One `nft -f` added 5,000 elements to another table, and then changed the node's. The change stood.

**Cause.** The kernel had no room for the events, and the node ignored that.

**Fix.** After lost events the node refills its table, at most once a minute. That is not counted as a failure.

**Test.** `NftablesIT.alsoIfTheKernelHadNoRoomToTellOfThem`.

**Cost.** Beside a neighbour that keeps flooding, a rebuild each minute, for which new blocks wait: 3 to 4 s at 400,000. An edit can then stand for up to a minute.
