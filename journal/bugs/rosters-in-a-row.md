# rosters-in-a-row

**Seen.** Seven seats with 50 ms of delay get a new roster every 400 ms, and turn `stale`. With one a second they stay `fresh`. The simulator has met it with rosters a few seconds apart, beside forks.

**Cause, by reading.** Each later seal begins the closing anew, and a sealed seat states no watermark.

**Tried.** A seat is ready for another roster only 2 s after its last change has ended, or once that has taken 5 s. That cures the story. `KeyReplacementTest.newKeysForRunningSeatsWaitForNoSeatThatIsDown` failed in a build that had it, and that was not traced. So it is not in: `849e578f` has it, and `1cd6bf55` takes it out.

**Fix.** The same with no timer: a seat that is current waits until it is unsealed and the mesh's watermark has passed the last change. One that is no longer current waits for nothing, so a roster that is stuck can still be replaced. `KeyReplacementTest` passes. Seeds 4801535 and 4801548, in which all nodes had turned `stale`, now pass too.

**Cost.** A roster that follows another at once waits for a watermark, which is 2 to 5 s.

**Test.** `RostersInARowTest`.
