# heal-wakes-lifted-traces

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** Three of eight nodes were cut off during a block and its lift. At the heal, 5 of 24 sensors reported traces from before the lift.

**Cause.** The event of the watch released the trace at once, and the lift came with a later poll.

**Fix.** A trace that is over 10 s old waits while the node may lack a lift, for 10 s at most, as [a verdict does](thawed-nodes-undo-a-lift.md). To wait for a poll after every event would have added up to 500 ms to every second look.

**Cost.** In a cut, a prefix that has been quiet at a sensor for 10 s gets its second look 10 s later. At first it got none until the heal, which a second tester found (no-second-look-in-a-cut).

**Test.** `EndedBlocksTest.anOldTraceWaitsWhileTheNodeMayLackALift`, `inACutAnOldTraceWaitsTenSecondsAtMost`, and the case.
