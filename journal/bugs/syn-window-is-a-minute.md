# syn-window-is-a-minute

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** 150 failures in 30 s passed for 250, if their records came out of order or with no times.

**Cause.** The window reached 30 s to both sides of its first record.

**Fix.** Tries count by their own times: at first in slices of 10 s, which [missed floods](slices-miss-syn-flood.md), and now by the second. Those with no time count half, since a batch may be of a minute.

**Test.** `StatedScopesAndTimesTest.aMinutesTriesCountByTheirTimesInAnyOrder` and `aBatchWithNoTimesMayBeOfAMinute`, which failed before.

**Cost.** [Memory](slices-miss-syn-flood.md). An exporter with no times needs 500 failures.
