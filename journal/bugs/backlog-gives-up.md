# backlog-gives-up

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A followed log with 72,000 weak verdicts met a node that was paused for 20 s. Only 50,000 arrived.

**Cause.** A live source never waits behind weak verdicts, and the outbox kept 50,000 of them, as text. Ten minutes at 150 a second are 90,000.

**Fix.** Batches are zipped, in memory and in the state file, and 600,000 are kept: a burst of 400,000 on top of ten minutes. Making the file wait was rejected, since forged packets could then hold up sure verdicts, and routers cannot wait.

**Test.** `OutboxAfterRestartTest.aLiveLogKeepsABurstAndTenMinutesOfWeakVerdictsForANodeThatIsAway`

**Cost.** Past 600,000 the oldest are still given up, aloud. An older sensor cannot post a zipped batch, so drain the outbox before a downgrade.
