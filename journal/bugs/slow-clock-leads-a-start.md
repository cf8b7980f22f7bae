# slow-clock-leads-a-start

**Found by** seed 7900431 of the simulator's scenario `overload`, with 4 founders.

**How it showed.** All lost power, and five of eight started on one side of a cut. One clock was 51 s slow, and one seat lied. The mesh went on 16 s behind. A node that had kept the right time then had to stand still for that long, and took no certificate meanwhile. The overload played no part.

**Cause.** A clock that is behind its own disk had no say only if it was behind by over a minute. Otherwise its seat stated the disk's time, which is just a lower bound, and in a dispute the earlier time wins.

**Fix.** A second is enough, while most of the answers are not behind their disks. If most are, it is the mesh's time that was ahead. To drop the minute altogether would then let a few fast clocks lead.

**Test.** `WrongClocksTest.aClockThatIsBehindItsDiskHoldsNoStartOfAllBack`, and `butAFewFastClocksDoNotLeadMostThatAre` for the other side.

**What is left.** A slow clock that its disk does not refute can still hold a bare majority back by up to a minute, since the others may be fast. A node that kept the time then says `stale` until theirs has come.
