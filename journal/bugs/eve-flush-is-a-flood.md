# eve-flush-is-a-flood

**Found by** a model that wrote none of the code, reading the sensor.

**How it showed.** A minute's failures, which Suricata logs at once when it stops, were a flood.

**Cause.** Flows were dated by when they were logged.

**Fix.** Those that did not get through are dated by `flow.end`.

**Test.** `IdsQuirksTest.failuresThatSuricataLogsTogetherAtItsStopAreNoFlood`

**Cost.** None.
