# outbox-ignores-new-allow

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A partner was allowed while a sensor's node was down. The sensor accused it 15 s later, and the node logged that on its return.

**Cause.** The sensor waited for the policy only at its own start, and never looked at a batch again.

**Fix.** New batches are held whenever the last poll failed or is over 2 s old, and then lose what touches a newly allowed network. Every post also leaves out the prefixes that lie wholly within the policy's allows. It keeps its key, so nothing is logged twice: if the node has the whole batch, it answers 422, and the whole is posted again for its acknowledgement.

**Test.** `SensorPipelineTest.whatIsFoundWhileTheNodeIsAwayWaitsForItsPolicy`, `aVerdictThatTheNodeHasNotTakenYetGivesWayToANewAllow`

**Cost.** A node that does not answer for its policy gets no new verdicts. A `stale` node's answer counts, since it needs them for its own decisions, so an allow from beyond a cut is not seen. If a shortened batch is logged, its answer lost, and it is then shortened differently, the sensor says that it gave up on entries which the node has.
