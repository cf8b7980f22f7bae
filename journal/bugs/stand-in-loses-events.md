# stand-in-loses-events

**Found by** `EndedBlocksTest.theEndOfABlockWakesNoEvidenceFromBeforeIt`, once, while two test suites shared a machine.

**How it showed.** Records from before a block's end made a verdict, as if the sensor had never heard the block's two events.

**Cause.** Not shown: 2,500 repeats on a busy machine all passed. By reading, the test's stand-in for a node gave its events once, to the first request. A broken connection, or another test's client on a reused port, would lose them. A real node sends them again.

**Fix.** The stand-in now sends its events until a request names the last of them. The assertions are unchanged, so a fault of the sensor would still show. Nobody else has read that change.
