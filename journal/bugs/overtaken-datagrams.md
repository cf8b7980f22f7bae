# overtaken-datagrams

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** One datagram overtook two others, or came twice after a loss. The router's records were dropped until its next template.

**Cause.** `ExporterRuns` knew one gap, and wanted the first late datagram to end it.

**Fix.** It keeps 16 gaps, and waits 16 datagrams for the one that ends a gap. Records are dropped meanwhile, since behind a relay they may be another router's. Repeats are [dropped before](sflow-repeats-count-twice.md).

**Test.** `RelaysAndTunnelsTest.datagramsThatAreOvertakenOrRepeatedCostNoTemplates`

**Cost.** The records of those few datagrams. An overtaken template, or a gap whose last datagram is lost while another comes late, still costs all until the next template.
