# fresh-before-refill

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** After a restart of all, nodes turned fresh before they had read a busy log, and lost a block for good. fresh-without-due-block and whole-before-refill have the same cause.

**Cause.** The last logs of a refill were given up after seconds, since they might be liars'. Holders that were too busy to answer were given up too.

**Fix.** What a node missed while it was away is awaited while its own disk may have more, or more live holders than f, or than a third of them. Waiting for any holder but the author would not do: one liar can serve another's log slowly.

**Test.** `RefillTest`

**Cost.** A start after a burst takes as long as the refill. The wait still ends after a minute without any full answer, and after 11 minutes in all, so a block can be lost beyond those. Liars who are over a third of a log's holders can keep a starting node from being whole for that long.

## Closed

Since [the ceiling](../ceiling.md), a seat whose wait has ended is whole, but states no watermark without the page. So no node is `fresh` without its block.

**Test.** `LostPagesTest`
