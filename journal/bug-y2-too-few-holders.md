# Y2: after two outages in a row, connected nodes lack the blocks of the first. Open

**How it shows.** 7 of 16 seats are away for 12 minutes, and return as 6 others leave. They are an honest majority with the 3 that hold the block, so promise 2 owes it to them. They say `stale`, and lack it until a fourth holder is back.

**Cause.** Three holders look like three liars, and the verdicts are too old to be news. This is what is left of [D8](bug-d8-two-outages.md).

**Test.** `FreshButWrongTest.afterTwoOutagesInARowConnectedNodesGetTheBlocksOfTheFirst`, marked as expected to fail.

**Not fixed, and not tried.** A node could fetch the signed verdicts behind a row that too few attest, as `why` does.
