# clock-step-mutes-the-sensor

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** After a `lift --since`, a sensor started with its clock 2 hours ahead, which NTP corrected. It then reported nothing, and said `alive`.

**Cause.** A lift's date was moved into the sensor's clock once. The end of a block had the same fault, for its prefix.

**Fix.** `EndedBlocks` keeps all in the mesh's time, and each poll of the policy corrects the difference. That moves only as far as the poll shows it wrong, so round trips do not shake the dates.

**Cost.** None.

**Test.** `EndedBlocksTest.aClockThatWasAheadAsABlockEndedMutesNothing`, and the case.
