# Y3: as a bridged cut ends, nodes are fresh a moment too soon. Open

**How it shows.** Liars bridge a cut in which neither side is wide, and each side acknowledges half a quorum. When the cut ends, nodes say `fresh` before they have found that quorum: for the time that the other side's pages take, and for a lift also the 3 s or more that it waits.
The simulator's bridged cuts found it.

**Cause.** `Assurance` compares decisions with a wide majority, and nobody has made this one yet. It does not wait for the logs of the seats that are back.

**Test.** `FreshButWrongTest.whenABridgedCutEndsNobodyTurnsFreshWithoutALiftThatTookBothSides`, marked as expected to fail.

**Not fixed, and not tried.** Without enough assured members, a node could wait for a poll of heads that a wide majority has answered, and for the lifts that it then owes.
