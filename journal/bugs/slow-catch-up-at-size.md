# slow-catch-up-at-size: a node that had been slow for 15 s stayed stale for most of a minute

**Found by** the model that built [the public holders](../public-holders.md#what-it-costs), in the rig at 3,000 seats.

**How it showed.** After 15 s on 0.3 core the node was stale for 44 s more, and lifts came up to 41 s late.

**Cause.** It lost a thousand links or more, asked every seat again for receipts that it had not read, and then read its backlog in order with little to spare. [The trace](../slow-node-at-size.md) has the figures.

**Fix.** Keep-alives go by time. A page does not time out while enough receipts may be waiting. A node that the others have overtaken skips ahead.

**Test.** `LinkTest.aKeepAliveIsDueAfterASecondEvenIfThatHadOneTick`, `SlowReplicationTest.anAuthorThatIsBehindAsksNobodyAgainWhileEnoughReceiptsWaitToBeRead`, `OvertakenNodeTest`.

**Cost.** A node that skips gives up its watermark at 5 s behind, not at 9.5, and its peers serve the refill. [A part is still open.](../slow-node-at-size.md#what-is-left)

**Later.** By `e88e9cec`, after [votes came first](../votes-first.md), the simulated node among 40 is whole within 20 s after each of six spells. So that test has lost its mark. Which commit did it is not traced, and the time among 3,000 was not measured again, so the known issue stays.
