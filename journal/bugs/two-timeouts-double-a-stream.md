# two-timeouts-double-a-stream

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A stream of 14,000 packets a second was a flood through two routers with different timeouts.

**Cause.** A copy was known only if its middle lay in the other router's last record.

**Fix.** [Each moment of a connection counts once](../sensor-lower-bounds.md). The first router speaks for it.

**Test.** `ExporterQuirksTest.aStreamIsAFloodOnlyByItsTrueRateHoweverItIsExported`

**Cost.** A flow that moves to another router is not counted for two minutes.
