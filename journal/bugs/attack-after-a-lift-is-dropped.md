# attack-after-a-lift-is-dropped

**Found by** a model that wrote none of the code, trying to break the fixes at the sensor. No release had it.

**How it showed.** While a node was down, a honeypot was visited before a quorum of clears and again after it, and a flood began just after it. Neither was reported.

**Cause.** The second visit was no news, and the first one's verdict was dropped for the time of its batch. [Every flood counted as 30 s long](one-new-record-revives-lifted-evidence.md).

**Fix.** A waiting verdict goes by the newest finding that is as sure, whenever its batch was made. A flood begins with its first record.

**Left.** A later alert of the same kind that is less sure is still not reported, unless another follows once the lift is known.

**Test.** `EndedBlocksTest.aWaitingVerdictGoesOutIfALaterAlertBearsItOut`, `soDoesOneOnAFloodThatBeganJustAfterALift`, and the case.
