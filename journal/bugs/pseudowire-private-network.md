# pseudowire-private-network

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** A load test inside a customer's pseudowire or VPN accused the public prefix that it used there.

**Cause.** Labels were skipped without counting as a tunnel.

**Fix.** All that MPLS carries is tunnelled. Plain transit has the same labels as a VPN, and to accuse nobody is the safe answer.

**Test.** `RelaysAndTunnelsTest.whatMplsCarriesIsReadAsATunnelsFlow`

**Cost.** Labelled samples with no public end at home accuse nobody.
