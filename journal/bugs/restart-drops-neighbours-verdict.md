# restart-drops-neighbours-verdict

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** The neighbour of a long allowed host scanned while the node was down. The sensor restarted, and dropped the verdict in silence.

**Cause.** The fix of outbox-ignores-new-allow did not save which allows the detectors knew, so after a start all were new.

**Fix.** While batches are held, the state file has those allows too. The next run spares them until the node answers, and takes only others for new.

**Test.** `SensorPipelineTest.aRestartDropsNoHeldVerdictOnAPartnersNeighbour`

**Cost.** The state file has a new, optional field. A sensor that starts with no held batch while its node is silent still knows no allow, and drops what it then finds in a prefix with an allowed host.
