# two-interfaces-double-tries

**Found by** a model that was fixing the sensor, looking for the same mistake elsewhere.

**How it showed.** Tries and datagrams that one router exported from two interfaces counted twice.

**Cause.** Within one exporter only whole sessions were copies.

**Fix.** [Each moment of a connection counts once](../sensor-lower-bounds.md). Each interface is a place of its own.

**Test.** `ExporterQuirksTest.soDoesAFailedTryThatOneRouterSeesOnTwoInterfaces`, `ExporterQuirksTest.aStreamThatOneAgentSamplesAtTwoPortsCountsAtOne`

**Cost.** A flow that is spread over links packet by packet counts at one of them.
