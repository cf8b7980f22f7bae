# rate-of-another-interface

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** A call on an unsampled interface was a flood.

**Cause.** One interface's rate was the default for all.

**Fix.** It is the default only for flows that name no interface.

**Test.** `ExporterQuirksTest.anInterfacesRateHoldsForNoOther`

**Cost.** Flows sampled on the way out may get no rate, which understates floods.
