# estimates-differ

**Found by** the arena.

**How it showed.** Two viewers' weights were over a point apart for 61 s after bait in turns. And with f honest seats sunk, a caught liar still had 0.97 after 2 s.

**Cause.** Each viewer takes its own estimates as certified, and their opinions differed. In a mesh only certificates move a weight.

**Fix.** Opinions no longer outlast what quorums have excused, which took those 61 s to 2. Viewers can still differ, after aimed bait for 63 s, which was not traced. The second half is [a limit](extra-debtor-frees-all.md): while f seats are down, either one of them is freed or the next keeps its weight.

**Test.** `HonestSeatsTest.underThinSpoofingNodesNeverDifferOnAWeightForTwoSeconds`, on whole nodes.

**Cost.** None.
