# D2: one node on an old roster let liars block anything everywhere

**Found by** the outside checks of `237feff`.

**How it showed.** A node that was cut off as seats joined, or was rebuilt from an old file, took a made-up block from 3 liars. Back in a mesh of 16, its row was the fourth word.

**Cause.** A node's word did not say under which seats it was formed. That held for its rows, for a notice that was on its way, and for the notice with which it answers for a row.

**Fix.** Questions in the lane and notices name their seats, and count under no others. On a change of seats, the rows that rose after the old seats ceased to be in force are *inherited*.
The node goes on enforcing them, since dropping a real block would be a lift, but they vouch for nothing until borne out: by more than *b* members that vouch, or more than 2*b* that hold them.
The mark and the seats are saved with the rows. Marking every row at every change would need no times, but the few founders of a mesh that has grown could then never hand their blocks on.
A first version allowed 5 s for hearing of a join, and on real nodes (`check.py old-roster`) the liars struck after 2 s.

**Tests.** `OneMisledNodeTest` (the first three), `OtherSeatsTest`.

**Cost.** Protocol `repmesh/14`: 8 bytes in a question, 10 in a list of notices. Old pages and old checkpoints are still read. Around a change, a lane can wait 2 s for a member, and an agreement starts again.
An inherited block that under 40% hold does not spread by the lane.

## The rests

| how it showed | cause | fix | test |
|---|---|---|---|
| Four misled nodes and three liars of 16 spread a false block to all | More than 2*b* holders were believed, but any number can be misled | A node that was there believes inherited rows only from a wide majority. One that was away takes them from fewer, and keeps the mark. A new seat does not while an older one in reach lacks the row | `OneMisledNodeTest#norDoesABlockThatFour*`, `#norOneThatMoreTook*` |
| Six misled nodes kept theirs, or fewer if it was dated back | Too few could deny it | A row that began after the change goes once more than *b* current members lack it | the same |
| A made-up renewal lasted a day | Members that held the block denied nothing | The row takes the time that they bear out | `#norDoesARenewal*` |
| A clock that was set back left rows unmarked | Rises were dated by it | Steps of the time are added to those dates | `OtherSeatsTest#whatANodeTookWhile*` |
| What retired keys did in the last 5 s was unmarked | An allowance for hearing of the change | It is gone | `OtherSeatsTest#whatRetiredKeys*` |
| A restart long after a retirement marked every row | The seats were saved only with a changed row | They are saved when they change | `OtherSeatsTest#aRowThatWasSavedBefore*` |

**Cost.** No format changes. Rows that rose in the second before a retirement are inherited for a moment. If all founders hear late of new seats, a block that they made meanwhile
still reaches those (`#aBlockThatAllMade*`). But it is withdrawn if it is no quorum of the new seats, under 60% hold it, and a founder in reach says that it lacks it.
That run and the four misled nodes look the same to a new seat: seven hold the block and three do not. Promise 3 wins.

**Left.** If most honest seats were misled, their block is the mesh's: see [L16](l16-steered-in-a-minority.md).
Nodes that were away for the row, and new seats that reach no seat which knew better, count as misled too. A lift does not say when it began, so one that liars date back passes for missed at nodes that have started since.
A node that is steered under a clock that is set back, and restarts before that is put right, does not mark the rows.
