# K3: a gap in a mesh of 3

**Found by** the outside checks of `237feff`.

**How it showed.** One node was cut off while the other two sealed. It came back and heard the news of those pages, and then the other two lost their disks.
The log went on with a gap, and a read from entry 1 was 503 for good. This is limit L3 too.

**Cause.** In a mesh of 3 a majority is two disks, and that was enough for a seal.

**Fix.** No seal before three disks hold the draft (`Round.awaitsThirdCopy`). From 4 seats up a majority is three anyway.

**Tests.** `StuckOrTwiceTest.aLogOfAMeshOfThreeGoesOnWithoutAGapAfterTwoDisksAreLost`, and `ThreeSeatsTest` for what the other two do meanwhile.

**Cost.** While one of three nodes is away, the other two already acknowledged nothing. Now they also seal nothing, so they make no new pooled block and lift none.
They keep their blocks until those expire, and their local decisions. Use 4 seats or more.
