# one-new-record-revives-lifted-evidence

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** Sensors whose nodes were down saw 19 failures before a lift, and one after it. When the nodes returned, the prefix was blocked again.

**Cause.** A waiting verdict was dated by its last record.

**Fix.** A finding has the time of the oldest record that it counts. A waiting verdict is dropped if a lift is newer than that of its prefix's last finding, and counts as untold. Held traces go by the same time.

**Cost.** A flood counts as up to 30 s long, and guessing as all of its last 18 tries. So a verdict can be dropped that newer records alone would have borne out, and then comes only if the attack goes on.

**Test.** `EndedBlocksTest.aWaitingVerdictIsVoidIfItNeedsRecordsFromBeforeALift`, and the case.
