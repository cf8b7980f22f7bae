# cap-counts-pieces-twice

**Found by** a model that wrote none of the code, reading the enforcers.

**How it showed.** After a restart, blocks passed until the node had caught up.

**Cause.** An inherited piece and the block that it is a piece of each took room.

**Fix.** The cap counts the entries of the device, so a shared one counts once.

**Test.** `SelectionTest.anInheritedPieceAndItsBlockTakeRoomOnce`

**Cost.** None.
