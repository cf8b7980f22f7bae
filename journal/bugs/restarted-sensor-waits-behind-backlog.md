# restarted-sensor-waits-behind-backlog

**Found by** a model that wrote none of the code, testing the sensor and the feeds.

**How it showed.** A sensor was restarted after 7 minutes of a cut. The next honeypot visitor passed for 28 s.

**Cause.** A batch's 503 is not saved, so 838 old batches took all connections as first tries. Over 50,000 such entries also stopped the reading of the log.

**Fix.** A batch of an earlier run is taken to have had a 503.

**Test.** `OutboxAfterRestartTest.theBacklogOfAnEarlierRunLeavesRoomAndConnectionsToNewVerdicts`

**Cost.** A saved batch that was never sent shares half the connections with the retries.
