# verdicts-repeat-after-an-early-block

**Found by** a model that wrote none of the code, trying to break the fixes at the sensor. No release had it.

**How it showed.** A flood that outlasted an `early` block was reported again and again.

**Cause.** A verdict counted as untold if its oldest record was from before a block's end. The end of an early block takes no evidence away, so that held for each new verdict too.

**Fix.** A verdict counts as told from the last end that was known.

**Test.** `EndedBlocksTest.aFloodThatOutlastsAnEarlyBlockIsToldAgainOnce`, and the case.
