# why-incomplete: `why` could miss a block's accusers

**Found by** a model that wrote none of the code, reading the journal.

**How it showed.** In tests. A block whose recorded time was 30 s before its quorum's had no accusers. And eight askers kept a holder from answering a ninth.

**Cause.** Only the life after that time was scanned. A holder served its queue in order.

**Fix.** If that life has no quorum, the one before the block's start is scanned too. A holder serves first whoever has lately had least.

**Test.** `FormerRulesTest.aQuorumIsFoundThoughAMuchEarlierTimeWasCertifiedForIt`, `LogScannerTest.askersThatKeepAHoldersQueueFullHoldUpNoOther`.

**Cost.** Among hundreds of such askers a long search still gets only its share, and then counts those logs as unreachable.
