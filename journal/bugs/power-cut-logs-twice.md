# power-cut-logs-twice

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** After a power cut, 99 of 100 verdicts were logged twice.

**Cause.** The state is synced and the log is not. The bookmark no longer fitted, so the log was read as a new file.

**Fix.** The bookmark holds a hash of the first record, and the newest time. A file that begins with that record is a replay until a newer one comes, or the old end. Checkpoints were rejected, since all after the last that fits would still be posted twice.

**Test.** `SensorPipelineTest.aLogThatAPowerCutLeftShorterPostsNothingTwiceAndAllThatIsNew`

**Cost.** If the clock also goes back, as many new lines as the cut lost can pass for old. A log that loses its start is [found by its last lines](../sensor-real-records.md#a-log-that-loses-its-start).
