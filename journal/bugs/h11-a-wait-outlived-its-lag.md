# H11: a wait outlived the lag that had stretched it

Who found it was not recorded.

**How it showed.** After a cut of 20 s with no majority, one node was still `stale` 20 s after the heal (scaled seed 40, on an earlier tree). A lift could be as late.

**Cause.** Clears wait for as long as the node's evidence lags. The node first looked at them while its lag was 20.7 s, and put the next look off by that much. The lag was gone a moment later.

**Fix.** While the lag is what it waits for, it looks again each second (`OwnTally.dueMillis`). The condition for a lift is the same.

**Test.** `ContestsTest.aWaitEndsWithTheLagThatStretchedIt`. The seed passes on its own tree with such a change at that node alone.

**Cost.** One review a second for each lift that waits in a late mesh.
