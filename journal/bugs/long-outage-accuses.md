# long-outage-accuses

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** After an hour of an outage, a client that retried was a scanner.

**Cause.** A service was forgotten an hour after its last success.

**Fix.** A known client's retry keeps both known, and counts as no success.

**Test.** `IdsQuirksTest.aClientMayRetryForAsLongAsOurOutageLasts`

**Cost.** None.
