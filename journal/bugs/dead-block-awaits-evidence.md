# dead-block-awaits-evidence

**Found by** the simulator.

**How it showed.** After a one-way cut, a stale node kept an uncertified block for 10.2 s beyond the heal. It rested on a verdict that was never acknowledged, and had expired.

**Cause.** A node ended such a block only once its evidence was whole.

**Fix.** Recent watermarks suffice if the mesh has run so far past the quorum that no seat would endorse it.

**Test.** `SeedSweepTest.aBlockOutlastsAOneWayCut`, which failed before. There is no directed test.

**Cost.** A newer quorum of the last 10 s that the node has yet to read can leave a gap until its certificate comes.
