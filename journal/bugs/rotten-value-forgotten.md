# rotten-value-forgotten: the scrub dropped a rotten value

**Found by** a model that wrote none of the code, reading the store.

**How it showed.** A named value, such as the roster, rotted in the journal. The scrub dropped it, and the next start had none.

**Cause.** Only the last 4 MiB that were written could be written again, and the core saves a value only when it changes.

**Fix.** The journal keeps its values in memory, up to 32 MiB, and writes a damaged one again. Past that it gives up the largest, which are certificates. Rot while a node is down is still a lost value.

**Test.** `JournalScrubTest.soIsAValueOfAnEarlierRunHoweverManyPagesHaveComeSince`.

**Cost.** Up to 32 MiB of memory for each journal.
