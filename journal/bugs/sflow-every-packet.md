# sflow-every-packet

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** 12,000 packets a second at 1:1 were a flood.

**Cause.** The rate was raised to 2 to mark lone packets, and then multiplied them.

**Fix.** `Sampling.EACH_PACKET` marks them and multiplies nothing.

**Test.** `ExporterQuirksTest.anAgentThatSendsEveryPacketHasNoneCountedTwice`

**Cost.** None.
