# no-duration-is-an-instant

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A video call whose record had no duration was a flood, in all four log formats.

**Cause.** A missing duration was zero.

**Fix.** Such a stream is taken to be slow, and the sensor says so once.

**Test.** `IdsQuirksTest.aCallWithNoDurationIsNoFloodInAnyLog`

**Cost.** UDP floods in such records are missed.
