# eve-padded-syn

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** A shuffled scan of high ports with hand-made SYNs was missed in Suricata's log, which counted frames of 60 bytes.

**Cause.** Ethernet pads a SYN of 40 or 44 bytes, which then seemed to have 46.

**Fix.** To call every 46 hand-made failed an old test: with no Ethernet header, Linux's SYN has 60 bytes too. So `EveFlows` learns from other SYNs' sizes whether the log counts frames. Until it knows, it takes 60 for padded only from a source that keeps its port.

**Test.** `IdsQuirksTest.soItIsIfEthernetHasPaddedThem`

**Cost.** None.
