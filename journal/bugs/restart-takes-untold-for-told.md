# restart-takes-untold-for-told

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** After a restart with other options, a former partner's new scan, or a visit to a new honeypot, was not posted for five minutes.

**Cause.** Whatever the replay found under the new options counted as told.

**Fix.** The saved times name the options, and since when they hold. An earlier finding counts as told only if it is saved as such.

**Test.** `SensorPipelineTest.whatOtherOptionsSparedDoesNotCountAsTold`, which failed before.

**Cost.** At first, a kill soon after such a restart [repeated a verdict](new-options-then-kill-posts-twice.md).
