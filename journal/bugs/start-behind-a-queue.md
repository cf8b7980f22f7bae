# A node that started behind a queue took a time that was seconds behind

**Found by** seed 14 of the simulator's scenario `overload`, when that was new.

**How it showed.** Three of four nodes restarted on links with half the bandwidth that they needed. Their clocks were right, but they went by times that were 2.6 to 5.9 s behind. Their verdicts were dated that much earlier, so a block ended 2.4 s early at `fresh` nodes. Such a node also takes news for that much newer than it is.

**Cause.** An answer shows only that the time is no earlier than it says. A node kept its own clock if that was up to half the round trip ahead, and 1 s at most. But a queue delays one way, and by seconds.

**Fix.** `MeshClock.delayMillis` allows the whole of an honest seat's round trip. The median of all readings was not enough: where one answer suffices, that is the node's own, which takes no time.

**What it costs.** A node whose clock is fast by less than that round trip keeps the error, until quicker answers show it. One whose clock is further off is still behind by the delay of one way until then.

**Test.** `TimeServiceTest.aNodeThatStartsBehindAQueueKeepsItsRightClock`.
