# Y3: as a bridged cut ended, nodes were fresh a moment too soon

Who found it was not recorded.

**How it showed.** Liars bridged a cut in which neither side was wide, and each side acknowledged half a quorum. When the cut ended, nodes said `fresh` before they had found that quorum: for the time that the other side's pages took, and for a lift also the 3 s or more that it waits.

**Cause.** `Assurance` compared decisions with a wide majority, and nobody had made this one yet. It did not wait for the logs of the seats that were back.

**Fix.** `WideCatchUp`: without enough assured members, a node also asks each member for its heads. It is assured once it has the pages of a wide majority, has reviewed them, and has made the lifts and blocks that it then waited for.
A cut of 6 to 9.5 s ends nobody's assurance, so there a wait that comes to light as it ends counts from when it began.

**Tests.** `FreshButWrongTest`: `whenABridgedCutEnds...`, `norAfterABridgedCutOfEightSeconds`. The simulator's referee no longer excuses a fresh node after a bridged cut.

**Cost.** One more poll of heads when a mesh starts together or a wide majority returns, and the wait for those lifts. A member that has pages of a few logs which cannot be pulled costs 1.5 to 5 s.
