# lift-since-mutes-an-unblocked-attack

**Found by** a model that wrote none of the code, testing the fixes of the sensor and the feed.

**How it showed.** A `lift --since` voided two verdicts that were no quorum yet. The scan went on at four of eight sites, and was not blocked in the 30 s watched.

**Cause.** No block ended, so no event came, and a running sensor ignored the lifts of the policy.

**Fix.** [One rule](../lifts-at-the-sensor.md): what was told before any lift counts as untold.

**Test.** `EndedBlocksTest.aLiftOfWhichNoEventTellsVoidsTracesUnreadRecordsAndWhatWasTold`

**Cost.** One more verdict for each attack that goes on, at every sensor.
