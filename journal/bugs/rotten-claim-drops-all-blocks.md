# rotten-claim-drops-all-blocks

**Found by** a model that wrote none of the code, testing faulty disks.

**How it showed.** One bit flipped in an old claim, and the node restarted in a cut without any block.

**Cause.** A certificate counts only with all its ancestors, and there was one copy of each.

**Fix.** There are [two copies](wiped-majority.md), and a start mends each from the other. A running node does not scrub them. If both lose the same claim, the seat has forgotten: it is `stale`, and without its blocks, until it has caught up.

**Test.** `SavedHistoryTest`

**Cost.** None of its own.
