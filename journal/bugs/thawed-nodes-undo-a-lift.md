# thawed-nodes-undo-a-lift

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** Three of eight nodes were frozen during a block and its lift. When they went on, their sensors posted what had waited, and all blocked again. Nodes that started before their links were back did the same.

**Cause.** The sensor took the first answer about the policy as current, though it said `stale` and lacked the lift.

**Fix.** A batch that is over 10 s old waits while the node is `stale`. If the node has never heard it, its attacks count as untold, so one that goes on still reaches a node that is cut off. A node that stays `stale` after 20 s in touch is short of CPU, and gets the batch.

| option, by reading | why not |
|---|---|
| Wait for some seconds, and then post | A cut can be longer |
| Wait for `fresh` alone | An overloaded mesh would never get what it had once refused with 429 |
| Go by `complete_until` alone | It says nothing of the clears, whose certificates come later |
| Give the node the verdicts for its own decision only | It takes a new kind of post |

**Cost.** In a cut, an attack that ended while the node was away is not reported until the heal, and not at all if that takes 10 minutes. One that goes on is reported twice. Retries pause in a cut.

**Test.** `DurableOutboxTest.aLateBatchWaitsWhileTheNodeMayLackALiftAndANewOneDoesNot`, `PolicyPartnersTest.aStaleNodeMayLackLiftsUntilItHasBeenInTouchForAWhile`, and the case, also with `cut`.
