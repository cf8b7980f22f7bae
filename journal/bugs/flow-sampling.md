# flow-sampling

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** A call was a flood at an exporter that samples whole flows.

**Cause.** NetFlow v9 states such a rate as it does one of packets.

**Fix.** If over a ninth of TCP records are whole sessions at a stated rate of 8 or more, counts are not multiplied.

**Test.** `ExporterQuirksTest.aRateOfWholeFlowsMultipliesNoCounts`

**Cost.** It takes five sessions to learn. Forged flags can hide a sampled flood.
