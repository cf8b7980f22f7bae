# biflow-merged-flags

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** In nProbe's two-way records a scan of closed ports and a SYN flood were missed with no word.

**Cause.** Element 6 has the flags of both directions there, as its makers state in ntop/nProbe issue 354.

**Fix.** `MergedFlags` takes a record for SYNs alone if elements 23 and 24 count other packets than the source's, and its ports are a client's.

**Test.** `RelaysAndTunnelsTest.theFlagsOfTheAnswersAreNotTheSources`

**Cost.** None. Still missed: a SYN whose SYN-ACK has just its size. Records with no element 24, and those through nfdump, [followed later](merged-flags.md).
