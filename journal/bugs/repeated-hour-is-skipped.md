# repeated-hour-is-skipped

**Found by** a model that wrote none of the code, reading the sensor.

**How it showed.** In the hour that repeats in autumn, nfdump's local times were an hour old, and so were skipped.

**Cause.** The earlier of the two readings was taken.

**Fix.** The later one is.

**Test.** `NfdumpReaderTest.theHourThatRepeatsInAutumnIsNeverTakenForAnHourAgo`

**Cost.** The hour before stays news for an hour longer.
