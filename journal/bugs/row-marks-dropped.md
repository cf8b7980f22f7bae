# row-marks-dropped

**Found by** a model that wrote some of the code, reading every user of `stale`. The test for the console then showed the fault of `why`.

**How it showed.** A fresh node marks a block whose lift waits, and an entry of the policy that may have ended. The tables of `repmesh blocks` and `policy list` showed those with no mark, and so did the console's list and an open lookup.
`why` for an address within such a block said `stale: false`. A line of `feed` could join a fresh event to figures that the node gave once it was stale.

**Cause.** The marks on single rows came later than their readers, which looked only at the answer's. `why` looked at the prefix that was asked about, and explained another.

**Fix.** Each shows the mark of all that it rests on. One function writes the end of a row for both tables.

**Test.** `StaleRowsTest`, `ConsoleChangesTest.aBlockWhoseLiftWaitsIsMarkedInTheListAndInAnOpenLookup` and `FeedCommandTest.aLineIsStaleIfItsFiguresCameFromANodeThatHadTurnedStale`, which failed before.

**Cost.** None.
