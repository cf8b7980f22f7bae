# archived-start: a lost tail could not be rebuilt once the first pages were archived

**Found by** a model that wrote none of the code, reviewing the logs.

**How it showed.** After a loss of `last-seal` and `recover`, the node waited for good for page 1.

**Cause.** The next page links to the hashes of earlier ones, so the tail was rebuilt from the log's first page.

**Fix.** The data folder gets a copy of the tail without its pages, at most every 5 s and only of a page that is stored. `recover` goes on from there.

**Test.** `WritingAgainTest.aLostTailIsRecoveredFromADiskWhoseFirstPagesAreArchived` and `soIsOneWhoseEveryPageIsArchived`.

**Cost.** About 1 KB of journal every 5 s while a node writes.
