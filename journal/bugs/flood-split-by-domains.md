# flood-split-by-domains

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** A flood of 60,000 packets a second at one interface was missed when four line cards or sub-agents each reported a part.

**Cause.** Each domain was a place of its own, and only the busiest place counts.

**Fix.** A place is an interface of a device: an exporter's address, and in sFlow its agent. Domains stay apart where no interface is named, or two runs have taken turns in one domain, as behind a relay.

**Test.** `RelaysAndTunnelsTest.theLineCardsOfOneInterfaceAddUp`, `aSampleCountsOnceWhicheverSubAgentSendsItAndHoweverOften`

**Cost.** Two routers on one path, behind a relay that hides their addresses, are added up if their domains differ and their interfaces have the same number.
