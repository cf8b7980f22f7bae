# L12: blocks that too few nodes hold. Open

The tests are in `DocumentedLimitsTest`.

## A restarted node drops its block (L12-restart). Not tried

A liar gives the deciding vote to one node and to no witness. That node blocks, and all lose power before another has heard the vote. Afterwards it is on no disk, and the node withdraws the block.
No acknowledged verdict is lost, and the votes that are left are under 20%. `aBlockOutlastsAPowerLossThatTakesOneOfItsVotes`.

To keep the block would [split the mesh](restored-blocks.md) for its whole hold, and to spread it on one node's word would break promise 3.

**To try.** Save with a lone row the sealed news that tipped it, and relay those after a start. The others can check them, and would then block by themselves. It costs a write for each block, and a new value on the disk.

## A mesh that grows over fivefold at once (L12-growth). No fix is possible

Seats that count before they have caught up never get the earlier blocks and debts. `aMeshThatGrowsOverFivefoldAtOnceHasItsBlocksEverywhere`.

Five founders among 26 seats may all be liars. They can sign any past, with any dates, so nothing that they show tells a real block from one that they made up just now.
To take it would break promise 3. Seats that run before they count get every block, since the founders are then the whole mesh (`RosterInForceTest`).
