# quorums-of-time-zero

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** One liar got any number of made-up attack quorums certified, by giving them the time 0. They blocked nothing, but filled memory and disks.

**Cause.** A seat bears out a quorum that is no newer than one that it has inherited, and "none" is the time 0.

**Fix.** Nobody endorses a quorum of that time. A debt, a progress or a wait of 0 is never new, so it was never kept.

**Test.** `LiarsTest.nobodyVouchesForAQuorumOfNoTime`

**Cost.** None.
