# history-begins-late

**Found by** a model that wrote none of the code, repeating the suite. `AnswersAfterFaultsTest.thePastOfAnAddressWithinAWatchOfAnyWidthIsWatched` failed in 2 runs of 8.

**How it showed.** `why --at` said `unknown`, and that the node was down, for up to a second after the node had turned `fresh`.

**Cause.** A syncing node has no file of decisions. The next write began one with the state of that moment, and writes are a second apart.

**Fix.** The file begins at the change of condition, and the decisions since are added to it.

**Test.** `AnswersAfterFaultsTest.theHistoryBeginsWhenTheNodeTurnsFresh`, which failed before.

**Cost.** One more write at a start.
