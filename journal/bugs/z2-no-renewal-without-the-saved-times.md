# Z2: with no saved time, a restarted sensor still never renewed

**Found by** an independent tester who attacked the fixes of the sensor, on real processes.

**How it showed.** A sensor was killed 2 s after a verdict, or had no `STATE.told`, and was then run every minute. It made one verdict in 8 minutes of attack. This is what [Q5](q5-no-renewal-after-a-restart.md)'s fix left.

**Cause.** With no saved time, a start took the verdict as told at the latest record that it read again. It saved no times until it made an entry, so the next start did the same.

**Fix.** It takes the first alarm among those records, and saves that time too, since the records may be rotated away.

**Test.** `SensorTest.soItIsIfTheSavedTimesAreLostAtEachStart` and `orIfTheyAreLostOnceAndTheFirstAlarmIsRotatedAway`.

**Cost.** After the times are lost, one renewal can come early. It can be late, by under five minutes, if the record of the last verdict is no longer among those that are read again. Each start writes `STATE.told`.
