# fork-stalls-a-forced-roster

**Found by.** The simulator, in `weightless-liars` among 11 seats.

**Seen.** A forced roster waited for good if it gave up a forked key, and over f of its seats held each branch.

**Cause.** A given-up log was always closed at the proposer's own mark, to which the other branch objected.

**Fix.** Such a row is made like any other. Its head goes before the first rival that over f seats state, and both branches are listed.

**Cost.** Neither branch is read, unless W old seats have marked it.

**Test.** `ClosingCoversTest.aForkThatSplitsTheSurvivorsHoldsNoForcedRosterUp`, among 7, 11 and 20 seats.
