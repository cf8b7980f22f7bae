# old-flows-dated-now

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** An hour's 24 failures, which softflowd exported when it stopped, were a scan.

**Cause.** A flow over 10 minutes old was dated by its arrival.

**Fix.** It keeps its age, and is passed over like an old line of a log. Only an age of over a week counts as none.

**Test.** `ExporterQuirksTest.anOldFlowKeepsItsAge`

**Cost.** An exporter whose records lag its own header by over 10 minutes gives no verdicts, and the sensor says so.
