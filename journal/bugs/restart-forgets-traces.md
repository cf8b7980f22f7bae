# restart-forgets-traces

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Twelve logins before a restart gave no verdict once their prefix was watched.

**Cause.** The replay dropped every trace, since the last run might have told of it.

**Fix.** It keeps those that the saved times do not name.

**Test.** `SensorPipelineTest.aTraceOutlastsARestart`, which failed before.

**Cost.** A crash before those times are saved can repeat such a verdict once.
