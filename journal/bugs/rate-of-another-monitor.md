# rate-of-another-monitor

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A call on a router's unsampled monitor was a flood.

**Cause.** A sampler's rate was also the default for flows that named none.

**Fix.** A rate holds only for a flow that is shown to lie in its scope. The sensor says once that others do not.

**Test.** `ExporterQuirksTest.aSamplersRateHoldsForNoFlowThatDoesNotNameIt`

**Cost.** A router whose flows name neither their sampler nor their interface may need `--sampling`.
