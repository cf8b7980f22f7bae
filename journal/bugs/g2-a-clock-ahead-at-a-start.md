# G2: a node whose clock was ahead was fresh without its local blocks

**Found by** [an independent review](../review-third-fixes.md).

**How it showed.** Above 300 seats (simulated). A node started with its clock an hour ahead. It took the mesh's time and said `fresh`, without the local blocks of its untold verdicts, until it had read its log back. With a bare majority that does not begin.

**Cause.** It restores those from its disk as it starts, and by its clock they had expired. [It waits](e8-stale-with-all-its-verdicts.md) only for pages that the disk lacks.

**Fix.** If the mesh's time turns out to be earlier than its clock's, it restores them again.

**Test.** `HeldBackPromisesTest.aNodeWhoseClockIsWrongIsNotFreshWithoutItsLocalBlocks`.

**Cost.** Such a start reads ten minutes of the node's own log twice.
