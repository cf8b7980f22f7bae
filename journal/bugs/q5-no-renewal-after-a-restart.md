# Q5: a restarted sensor never renewed its verdict

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** A sensor that was run every minute, or restarted every four, told of a lasting attack once. The block lapsed in the middle of it.

**Cause.** A start reads the last records again, and took what they showed as told at the latest of them. So each start began the five minutes anew.

**Fix.** The sensor saves when it made each verdict, in `STATE.told`, every 10 s and at its end. Those times only bring a renewal forward, so an old file hides no verdict. For a lost one, see [Z2](z2-no-renewal-without-the-saved-times.md).

**Test.** `SensorTest.aLastingAttackIsToldAgainAfterFiveMinutesHoweverOftenTheSensorStarts`.

**Cost.** One more file, of up to a few MB in a flood. After a kill, a renewal of the last 10 s can be made twice.
