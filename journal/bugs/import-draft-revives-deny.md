# Two drafted imports left a network denied that both had dropped

**Found by** a model that wrote none of the code, testing the fix of shared-list-network.

**How it showed.** Two lists dropped a network in drafts that were published one after the other. It stayed denied for good.

**Cause.** That fix made the other list's entry again, as a new deny, which that list's own removal did not reach.

**Fix.** An import's changes replace only those of its list, so nothing is made again.

**Test.** `PolicyCommandsTest`, and its case.

**Cost.** None.
