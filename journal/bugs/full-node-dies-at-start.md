# full-node-dies-at-start

**Found by** a model that wrote none of the code, testing the fix of flood.

**How it showed.** A node whose evidence had been full ran out of memory at each start.

**Cause.** A step of the replay filed some 50,000 verdicts, and a step of the purge visited 9,000 records.

**Fix.** A store that is a thirty-second over its bound purges on in the same step, until it is not.

**Test.** `EvidenceStoreTest.filingThatOutrunsThePurgeStillStaysNearTheBound`

**Cost.** Such a node stalls for as long as the purge takes.
