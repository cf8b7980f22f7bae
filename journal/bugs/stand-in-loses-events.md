# stand-in-loses-events

**Found by** `EndedBlocksTest.theEndOfABlockWakesNoEvidenceFromBeforeIt`, once, while two test suites shared a machine.

**How it showed.** Records from before a block's end made a verdict, as if the sensor had never heard the block's two events.

**Cause.** Found by reading, since 2,500 repeats on a busy machine all passed. `NodeFollower` hangs up on a stream that has been silent for a minute, and looks once as it starts. The time last heard began as 0, so that first look always found a silence. It mostly closed an empty placeholder. If its thread was held up between the look and the close, it closed the first real stream. A real node sends those events again, a second later. The test's stand-in gave them once.

**Fix.** The silence counts from the start. The stand-in sends its events until a request names the last of them.

The same tests took the follower's first poll of the policy for granted, which gives up after 3 s. They now wait for an answer. A date is wrong by that poll's round trip at most, which is under 20 s, so their records are at least that far from a lift.
