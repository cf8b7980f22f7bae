# count-differs-from-list

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** The count said 4 over 14 rows, and 0 while the node was syncing.

**Cause.** It came from another route, which counts whole pooled blocks.

**Fix.** It comes with the list, and says when that is cut.

**Test.** `ConsoleChangesTest.theCountIsOfTheListAndSaysWhenThatIsCut`

**Cost.** None.
