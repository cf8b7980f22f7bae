# spared-scan-counts-as-told

**Found by** a model that wrote none of the code, testing the newest fixes.

**How it showed.** A network scanned while it was allowed, and again after the allow was removed. If the sensor had restarted between, or had read the first scan while its node was down, the second gave no verdict.

**Cause.** The sensor took a verdict for told when it made it, or met its records again, though an allow had kept it from going out. [The fix before](ended-allow-hides-attack.md) made the second way more common.

**Fix.** Held verdicts that are dropped are forgotten. The state file keeps allows that have ended of late, and in those a start takes for told only what has a saved time.

**Test.** `SensorPipelineTest.aScanThatWasSparedDoesNotMuteTheNext`, which failed before.

**Cost.** After a crash, a verdict on such a network from the last 10 s can be made again.
