# One record before the sampling rate hid a flood

**Found by** a model that wrote none of the code, testing the fixes to the sensor.

**How it showed.** With records that keep their first start, eight minutes of a flood gave no verdict.

**Cause.** A flow passed to another router or rate only once a record began two minutes later, and a kept start never moves.

**Fix.** It passes once a record ends two minutes later.

**Test.** `ExporterQuirksTest`, and its case.

**Cost.** None. The two minutes remain, as moved-flow-waits.
