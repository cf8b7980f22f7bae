# nfdump-double-count

**Found by** a model that was fixing the sensor, looking for the same mistake elsewhere.

**How it showed.** Eight logins that nfdump had from two routers were password guessing.

**Cause.** Records that named no exporter were never copies.

**Fix.** [Each moment of a connection counts once](../sensor-lower-bounds.md).

**Test.** `IdsQuirksTest.eightSessionsThatNfdumpHasFromTwoRoutersAreNoGuessing`

**Cost.** nfdump's routers must agree on the time to 2 s.
