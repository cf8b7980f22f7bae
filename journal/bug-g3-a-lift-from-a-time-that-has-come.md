# G3: a lift from a time that the mesh went back from ends a later block. Open

**How it shows.** Twelve of 16 seats run 200 s ahead, and block and lift a prefix. Nine are put back from older disks, and the time with them. Fourteen then accuse the prefix, and all block it.
The other two return after five minutes. One of them was `fresh` without the block. When three liars seconded the lift, every node lifted.

**Cause.** [R5's fix](bug-r5-decisions-from-ahead.md) drops only what is still ahead. By now the old lift is not, and it is dated after the new accusations.
A node that starts also replays its vault before it hears of the set-backs, so it counts the pages that the others have passed over, and finds the lift borne out.

**Test.** `DecisionsFromAheadTest.norDoesTheLiftEndALaterBlock`, expected to fail.

**No fix has been tried.** It would take two steps. A node that learns at a start that most logs were set back to before its own last page must drop its saved rows from after that time, before it answers in the lane.
And it must forget the evidence of the pages that are passed over, for which the store has no way.

From reading: a block that is uncovered when such a lift is withdrawn is still not checked.
