# cold-search-stalls-core: a search of old days held up the core

**Found by** a model that wrote none of the code, reading the journal.

**How it showed.** In tests. Opening a volume took a second, and the disk did not count as slow. A scan found its start in one go, however slow the disk.

**Cause.** Opening a volume reads it through, and a search by halves opens one at each step. [The budget of reads](slow-reads-freeze-node.md) covered neither.

**Fix.** It covers both. On a slow disk a scan takes one such step in a tick.

**Test.** `HungDiskTest.theTimeThatOpeningAVolumeTakesMakesTheDiskSlow`, `LogScannerTest.aSlowDiskSeeksTheStartOfAScanOverSeveralTicks`.

**Cost.** A slow holder can miss its 3 s, and is then passed over. One volume is still opened in one go, and a proof may open several.
