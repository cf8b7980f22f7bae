# restart-unmarks-waiting-lift

**Found by** the simulator, once it demanded that a waiting lift is marked: 5 of 50 new seeds failed.

**How it showed.** A node that had just restarted said `fresh`, and gave a plain `block` for a prefix that a quorum had cleared over 10 s before.

**Cause.** A lift was marked as waiting 4 s after the node had found it, and a restart finds it anew.

**Fix.** The 4 s count from the last moment up to which the node had tallied everything. A node that starts has no such moment, so it marks the prefix at once. So does one that has been out of touch since, which a later seed showed after a cut.

**Test.** `LateLiftsTest.norJustAfterARestart`, `norJustAfterACut`

**Cost.** After a start, a lift that would come within a second is marked too. A node that still fetches its evidence may not know of the clears, and its answer says only `partial`.

## Again, during a refill

A model that checked a record of real processes later saw the mark missing for up to 2 s. The node was fresh on certificates before its refill had brought the clears. [The wait is now certified](absent-node-unmarks-lift.md), so a fresh node holds it.

**Test.** `LateLiftsTest.norAtARestartedNodeWhoseRefillHasNotBroughtTheClearsYet`, which fails at `497b4549`.
