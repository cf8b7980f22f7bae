# W1: a withdrawn lift uncovered a block that liars had made up

**Found by** [an independent review](../review-steering.md).

**How it showed.** Three liars of 16 gave a node on an old roster a made-up lift, with a made-up block just under it. Back in the mesh, the node withdrew the lift, and then blocked the prefix at support 0, `fresh`, for good.

**Cause.** A withdrawal took back only the quorum that led, and ended the doubt of the row. Nobody opposes a block of a prefix that they have no row for.

**Fix.** An inherited row is withdrawn whole. A real block under it comes back in the same step, from the members' rows that opposed it; a member with more of those than are kept is read again from the start.
A lift that overtakes an inherited block drops that block's time, which would otherwise lose its mark.

**Tests.** `OneMisledNodeTest#aLiftThatIsWithdrawn*`, `DecisionTableTest`. Reading a member again has no test.

**Cost.** With over 2,048 made-up lifts of real blocks, the rest come back one reading of the lane later.

**Left.** A real block that no more than *b* members hold is lost at that node with the lift.
