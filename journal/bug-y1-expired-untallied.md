# Y1: an acknowledged quorum expires untallied. Open

**How it shows.** 7 of 16 seats are away for 12 minutes. Three liars give receipts and do nothing else, so the 6 honest seats that are left acknowledge verdicts, but say `stale` and find no quorum.
When the others are back, all turn `fresh` without the block, or without the lift, for as long as the hold. The simulator's long outages found it.

**Cause.** A node tallies only with most logs whole, and nothing counts a verdict that is over 11 minutes old. So acknowledging takes less than deciding does.

**Test.** `FreshButWrongTest.aQuorumThatWasAcknowledgedInALongOutageBlocksOnceThatIsOver`, marked as expected to fail.

**Not fixed, and not tried.** It takes what [T6](bug-t6-hold-ends-early.md) takes: counting verdicts that are older than the evidence. Or a node that is cut off could go on finding quorums, which would rest on weights that may have fallen.
