# kept-start-hides-flood

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Where records keep a flow's first start, the verdict on a lasting flood was not renewed.

**Cause.** A minute's packets were divided by the whole flow's age.

**Fix.** A count that has not grown cannot be a total, so it is divided by the time since the last record.

**Test.** `ExporterQuirksTest.aLastingFloodIsToldAgainThoughItsRecordsKeepTheFirstStart`

**Cost.** Only with `--listen`. In nfdump's output the second record may be another router's.
