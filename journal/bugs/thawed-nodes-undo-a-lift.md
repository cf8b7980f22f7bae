# thawed-nodes-undo-a-lift

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** Three of eight nodes were frozen during a block and its lift. When they went on, their sensors posted what had waited, and all blocked again. Nodes that started before their links were back did the same.

**Cause.** The sensor took the first answer about the policy as current, though it said `stale` and lacked the lift.

**Fix.** When the node answers again, a batch that is over 10 s old waits while it is `stale`, for 20 s at most and only once.

**The first fix was worse.** Every batch of that age waited for as long as the node was `stale` and out of touch, and its attacks counted as untold. A second tester showed that a cut-off node then lost local blocks: of a visitor during its restart (restart-in-a-cut-loses-local-blocks), and of a burst that had only queued (burst-in-a-cut-is-withheld).

**Left.** A node that returns into a cut of over 20 s [still undoes the lift](../../docs/limits.md#at-the-sensor). A cure would give the node such verdicts for its own decision only, which takes a new kind of post. It was not tried.

**Cost.** After a restart in a cut, what the sensor saw meanwhile is blocked 20 s later.

**Test.** `DurableOutboxTest.aLateBatchWaitsForAReturningNodeToCatchUpButNotForACutToHeal`, `oneThatHasOnlyQueuedInACutDoesNotWait`, and the three cases.
