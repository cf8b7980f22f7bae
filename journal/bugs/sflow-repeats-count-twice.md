# sflow-repeats-count-twice

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** Each sFlow datagram came twice. An honest stream of 12,000 packets a second was accused of a flood.

**Cause.** Sequence numbers were only counted for losses.

**Fix.** `RepeatedDatagrams` drops the same bytes from the same address within 10 s, in every protocol.

**The first fix dropped templates too,** which a model found as it tried to break it. Of two exporters on one host that sent the same template, the second lost all its flows. So did two relays, if one was quicker with the templates and the other with the flows. A copy from another port is now parsed, and only its records are dropped. To parse those from the same port too made them look like a restart.

**Tests.** In `RelaysAndTunnelsTest`: `aSampleCountsOnceWhicheverSubAgentSendsItAndHoweverOften`, `twoExportersOfOneHostWithTheSameTemplateBothKeepIt` and `aCopyThatCouldNotBeReadHidesNoneThatCan`.

**Cost.** 4 MiB, and a hash of each datagram.
