# sflow-repeats-count-twice

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** Each sFlow datagram came twice. An honest stream of 12,000 packets a second was accused of a flood.

**Cause.** Sequence numbers were only counted for losses.

**Fix.** `RepeatedDatagrams` drops the same bytes from the same address within 10 s, in every protocol.

**Test.** `RelaysAndTunnelsTest.aSampleCountsOnceWhicheverSubAgentSendsItAndHoweverOften`

**Cost.** 2 MiB, and a hash of each datagram.
