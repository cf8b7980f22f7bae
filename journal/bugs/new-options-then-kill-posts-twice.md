# new-options-then-kill-posts-twice

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** A sensor began with a new option, posted a scan, and was killed 3 s later. The next run posted the scan again as it went on.

**Cause.** [New options](restart-takes-untold-for-told.md) were taken to hold from the clock's time at the start. They also hold for the older lines that no run had read. What those gave counted as told only once it was saved, up to 10 s later. The first guess was that the options' name was saved too late, but a replay saves it at once.

**Fix.** After the replay, the saved time is that of the newest finding that it passed over. The times are saved before a run's first batch goes out.

**Test.** `SensorPipelineTest.aBacklogThatNewOptionsFoundCountsAsToldAfterAKill`, which failed before.

**Cost.** One more write in a run. The batch and the times are two files, so after a kill between those two writes, an attack that goes on is renewed early, once.
