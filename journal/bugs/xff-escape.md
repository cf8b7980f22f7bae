# xff-escape

**Found by** a model that wrote none of the code, reading the stated limits.

**How it showed.** By default, a made-up `X-Forwarded-For` spares an attacker every verdict from alerts.

**Cause.** A CDN writes the same header.

**Fix.** None: it is [a limit](../../docs/limits.md#at-the-sensor). [The records are the same](../sensor-lower-bounds.md#where-the-records-are-the-same).

**Test.** `RelayedRecordsTest.oneThatNamesAClientExcusesAloudUnlessAllProxiesAreKnown`

**Cost.** None.
