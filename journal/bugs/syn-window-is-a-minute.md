# syn-window-is-a-minute

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** 150 failures in 30 s passed for 250, if their records came out of order or with no times.

**Cause.** The window reached 30 s to both sides of its first record.

**Fix.** Tries count in slices of 10 s by their own times. Those with no time count half, since a batch may be of a minute.

**Test.** `StatedScopesAndTimesTest.aMinutesTriesCountByTheirTimesInAnyOrder` and `aBatchWithNoTimesMayBeOfAMinute`, which failed before.

**Cost.** Up to 20 MiB. An exporter with no times needs 500 failures.
