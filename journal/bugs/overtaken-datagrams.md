# overtaken-datagrams

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** One datagram overtook two others, or came twice after a loss. The router's records were dropped until its next template.

**Cause.** `ExporterRuns` knew one gap, and wanted the first late datagram to end it.

**Fix.** It keeps 16 gaps, and waits 16 datagrams for the one that ends a gap. Records are dropped meanwhile, since behind a relay they may be another router's. Repeats are [dropped before](sflow-repeats-count-twice.md).

**Test.** `RelaysAndTunnelsTest.datagramsThatAreOvertakenOrRepeatedCostNoTemplates`

**Cost.** The records of those few datagrams.

## overtaken-templates

A template that came late was taken for another router's, which voided the run. It is now treated as any datagram in a gap, unless newer templates came before it. IPFIX counts no templates and so shows no gap: there a template that has the number of one of the last 16 datagrams voids nothing. `RelaysAndTunnelsTest.norOneOfIpfixWithOrWithoutARecord` shows both.

**Still open:**

- A gap that a late datagram enters and none closes. Two routers behind a relay send the same numbers, and one's records would be read by the other's templates (`aGapThatIsNeverClosedMayBeAnotherRoutersAndNothingIsReadMeanwhile`). Only the gap's length could tell them apart, as a guess.
- A stream's very first template, if records overtake it. It looks like a restart.
