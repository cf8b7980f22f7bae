# waiting-lift-forgotten

**Found by** the model that fixed [waiting-lift](waiting-lift.md).

**How it showed.** Clears waited for silent seats for over a life, and the nodes restarted. The block stayed, `fresh`, after those seats were back.

**Cause.** The copy that outlasts the evidence was only in memory.

**Fix.** It is saved beside the key. It also says which logs have been in reach, since a restarted node cannot read their expired pages again.

**Test.** `LateLiftsTest.aLiftComesThoughTheNodesRestartedAfterItsClearsExpired`, `aLiftStillWaitsAloudAfterEachNodeHasBeenWipedInTurn`, `accusationsThatExpireWhileALiftWaitsStillCountAgainstIt`

**Cost.** Only 4 MiB are saved. By arithmetic that is 100,000 lifts at 11 seats, and 2,000 at 3,000. Further ones must be cleared again after a restart of most nodes.
