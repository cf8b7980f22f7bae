# two-routers-hide-flood

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** 6,000 SYNs by routers with timeouts of 15 s and 60 s gave no verdict.

**Cause.** A record over 30 s from the window emptied it.

**Fix.** A count of SYNs has two windows.

**Test.** `ExporterQuirksTest.aFloodIsFoundThoughOneRouterExportsLaterThanAnother`

**Cost.** Three delays, each over 30 s apart, can still hide a flood.
