# resent-syn-counts-twice

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Ten failed connections were a scan, since an idle timeout split the retries of each into three records.

**Cause.** Each record was a try.

**Fix.** [Each moment of a connection counts once](../sensor-lower-bounds.md). The same ports within 130 s are one try.

**Test.** `ExporterQuirksTest.aSynThatIsSentAgainIsOneTry`

**Cost.** A SYN flood from one address and port needs a record of 10,000 SYNs, or samples.
