# rate-outside-its-scope

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** An unsampled call passed for a flood in five ways.

**Cause.** A rate outlasted an interval of 0 and its template. One that was stated for a domain held in others. An egress flow got the rate of the interface that it came in by.

**Fix.** Each holds only within what states it.

**Test.** Four tests of `StatedScopesAndTimesTest`, which failed before.

**Cost.** None.
