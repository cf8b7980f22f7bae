# crash-in-sweep-flushes-blocks

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** A node with 100,000 blocks was killed as it rebuilt its sets after a start. 75 s later nearly all passed, though the lease is an hour.

**Cause.** The spare sets that stand in had a lease of a minute, since no lift reached them.

**Fix.** They have the full lease, and the next run takes lifts out of them too.

**Cost.** None.

**Test.** `NftablesRepairIT.theSetsThatStandInDuringASweepHaveTheFullLease`, and the case.
