# merged-flags

**Found by** the model that fixed [biflow-merged-flags](biflow-merged-flags.md).

**How it showed.** Scans were missed in nProbe's two-way records that lack element 24, or that came through nfdump.

**Cause.** `MergedFlags` was asked only about datagrams that count the answers.

**Fix.** It is asked about every record, with nfdump's `opkt` and `obyt` where a layout has them. One packet with both a SYN and a reset needs no count: it is a try at a closed port.

**Left.** With no count, a SYN to an open port has the bytes of a server's SYN-ACK, and three packets with a reset those of a health check. Each pair needs opposite answers. The records of the tests were written from nProbe's description, and not captured.

**Cost.** None.

**Test.** `RelaysAndTunnelsTest.norAreTheyWhereNoAnswersAreCounted`, `NfdumpReaderTest.theFlagsOfNprobesAnswersAreNotTheSources`.
