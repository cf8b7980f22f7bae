# D2: one node on an old roster let liars block anything everywhere

**How it showed.** A node that was cut off as seats joined, or was rebuilt from an old file, took a made-up block from 3 liars. Back in a mesh of 16, its row was the fourth word.

**Cause.** A node's word did not say under which seats it was formed. That held for its rows, for a notice that was on its way, and for the notice with which it answers for a row.

**Fix.** Questions in the lane and notices name their seats, and count under no others. On a change of seats, the rows that rose after the old seats ceased to be in force are *inherited*.
The node goes on enforcing them, since dropping a real block would be a lift, but they vouch for nothing until borne out: by more than *b* members that vouch, or more than 2*b* that hold them.
The mark and the seats are saved with the rows. Marking every row at every change would need no times, but the few founders of a mesh that has grown could then never hand their blocks on.
A first version allowed 5 s for hearing of a join, and on real nodes (`check.py old-roster`) the liars struck after 2 s.

**Tests.** `OneMisledNodeTest` (the first three), `OtherSeatsTest`.

**Cost.** Protocol `repmesh/14`: 8 bytes in a question, 10 in a list of notices. Old pages and old checkpoints are still read. Around a change, a lane can wait 2 s for a member, and an agreement starts again.
An inherited block that under 40% hold does not spread by the lane.

**Left.** A node that is cut off with most of its old roster is still steered itself ([L16](bug-l16-steered-in-a-minority.md)).
Misled nodes and liars who together are 40% of the seats are believed. So is a node that retired keys steer within 5 s of its last answers from most members. A row's rise is dated by the node's own clock, so one whose clock was set back to before a join does not mark it.
An inherited renewal of a block that others hold too is never withdrawn, so that node holds it longer.
`OneMisledNodeTest#norDoesABlockThatFourNodes*` and `#norDoesARenewal*` show the first and the last of these, marked as expected to fail. Liars choose the time of such a renewal, so it can be any time ahead.
