# full-table-stops-late-scoring

**Found by** a model that wrote none of the code, in reading.

**How it showed.** It was not played on real nodes. After 32,768 quorums of confirmers, no further one was certified for over an hour.

**Cause.** Those that no longer mattered kept their room until the history ended.

**Fix.** Within a minute a full table drops those, the newest first, until it is half full.

**Test.** `CertifiedOutcomesTest.aBurstThatFillsTheTableLeavesRoomForLaterQuorumsWithinAMinute`

**Cost.** As before, a quorum looks back only to the 8,192nd newest. So verdicts from before such a burst need a signed outcome.
