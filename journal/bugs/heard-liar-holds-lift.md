# heard-liar-holds-lift

**Found by** the simulator's seed 32 at 6 nodes, once [another change](../only-certificates-block.md) had moved its timing.

**How it showed.** Seven honest seats of twelve and a liar were on one side of a cut. Six of the seven got a lift's certificate just after they turned `stale`, and kept the block while the seventh had lifted it.

**Cause.** A stale node lifts once it has what most seats name. It worked that out only while it did not hear W seats. The liar's heartbeats made W, and named a page that it kept back, so the node was in touch with neither W nor most.

**Fix.** It is worked out whenever the node is not in touch with W.

**Test.** `LateLiftsTest.alsoIfALiarIsHeardBesideThatMajority`

**Cost.** None.
