# empty-log-has-no-bookmark

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** After a run on an empty log, an alert that was written and rotated before the next run was lost in silence.

**Cause.** A bookmark was made only with a line.

**Fix.** A file with no line gets a bookmark at byte 0, which names the rotated files that came before it.

**Test.** `SensorPipelineTest.whatIsWrittenAndRotatedAfterARunOnAnEmptyLogIsRead`

**Cost.** None.
