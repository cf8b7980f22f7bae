# open-ports-hide-scan

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A half-open scan that found a quarter of its ports open gave no verdict.

**Cause.** Each hang-up counted as four successes.

**Fix.** None: it is open. Counting a hang-up as one success, and as four only when its source came back, found the scan. But `bench carrier-day --seed 2` then blocked 5 of 20 monitors, so that was undone.

**Test.** `IdsQuirksTest.openPortsDoNotHideAHalfOpenScan`

**Cost.** None.
