# L12: blocks that too few nodes hold. Open

**Found by** the outside checks of `237feff`, among the documented limits.

The tests are in `DocumentedLimitsTest`.

## A restarted node drops its block (L12-restart). Tried, and failed

A liar gives the deciding vote to one node and to no witness. That node blocks, and all lose power before another has heard the vote. Afterwards it is on no disk, and the node withdraws the block.
No acknowledged verdict is lost, and the votes that are left are under 20%. `aBlockOutlastsAPowerLossThatTakesOneOfItsVotes`.

To keep the block would [split the mesh](../restored-blocks.md) for its whole hold, and to spread it on one node's word would break promise 3.

**Tried.** At each block the node saved all the news of the accusers that it had in memory, with no bound to speak of, and followed it again after a start. The others then pulled the vote and blocked, and the test passed.
But only a liar can bring this case about, and it needs just one more step. With [a flood of pages before its vote](d7-vote-at-one-node.md), the start of its log has left memory before the block, and the test failed as before.
So the change was dropped: it costs a write of hundreds of pages for each block, and stops no liar.

**Left to try.** Let nodes count a single sealed page without the log before it. That gives up the quota, which is worked out along the log. And a block would have to wait for that page's sync, or a power loss in between still takes it.

## A mesh that grows over fivefold at once (L12-growth). No fix is possible

Seats that count before they have caught up never get the earlier blocks and debts. `aMeshThatGrowsOverFivefoldAtOnceHasItsBlocksEverywhere`.

Five founders among 26 seats may all be liars. They can sign any past, with any dates, so nothing that they show tells a real block from one that they made up just now.
In one run they block a prefix, and the 21 start later. In another they do not, are all captured once the 21 count, and sign the pages of the first run. The 21 get the same roster and the same messages in both.
So a rule that blocks in the first run breaks promise 3 in the second. A [recount](y1-expired-untallied.md) does not help, since it reads those same pages.

The argument needs a roster that says nothing of the past, which is true of the one that operators sign. One that named the founders' last pages would tell the runs apart, but its signer would then vouch for the mesh's history. Seats that run before they count get every block, since the founders are then the whole mesh (`RosterInForceTest`).
