# open-ports-hide-scan

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A half-open scan that found a quarter of its ports open gave no verdict.

**Cause.** Each hang-up counted as four successes.

**Fix.** Twenty real failures are a scan if they outnumber the successes, where a hang-up is one. Hang-ups add to the tries only among four times as many closed ports. An earlier attempt let them add always, and `bench carrier-day --seed 2` then blocked 5 of 20 monitors.

**Test.** `IdsQuirksTest.openPortsDoNotHideAHalfOpenScan`

**Cost.** A half-open monitor is accused once most of its targets, and 20, have been dead for an hour. One that completes its connections always was.
