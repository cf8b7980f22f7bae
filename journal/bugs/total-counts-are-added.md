# total-counts-are-added

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A stream of 8,000 packets a second, exported as running totals, was a flood.

**Cause.** Records that overlap in time were summed.

**Fix.** [Each moment of a connection counts once](../sensor-lower-bounds.md). A record adds only its new time, at its own mean rate.

**Test.** `ExporterQuirksTest.aStreamIsAFloodOnlyByItsTrueRateHoweverItIsExported`

**Cost.** With totals, a flood that begins late in a long flow shows only once the mean is high enough.
