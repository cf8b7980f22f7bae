# D8: after two outages in a row, nodes were fresh on each other's word

**Found by** the outside checks of `237feff`.

**How it showed.** 7 of 16 seats were away for 12 minutes, and came back as 6 others left. The 3 that held the blocks of those minutes were too few to attest them, and the 7 said `fresh` without them. Lifts were missed alike.

**Cause.** When too few members were current, a node took it as enough to have *read* a majority, whatever those held and wherever they had been.

**Fix.** `Assurance`: after a start, 30 s in which it was not current, or 9.5 s without a wide majority, a node says fresh only once it lacks nothing that is held by more assured members than can be liars, or else by each of more than (*N* + *f*) / 2 seats.
The second is for a mesh that starts together. So many have an honest seat in common with any wide majority that decided meanwhile, and with any honest bare one. `Changes` says whether its sender is assured.

**Tests.** `FreshButWrongTest`: `afterTwoOutages...`, `afterACutThatMoves...`.

**Cost.** One byte in `Changes` (`repmesh/14`). A large mesh that starts together may widen its lanes. After such a start, liars who claim blocks count as away.

**The rest.** The 7 said `stale`, and still lacked the block until a fourth holder was back. That was [Y2](y2-too-few-holders.md).
