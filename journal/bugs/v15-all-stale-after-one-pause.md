# V15: all nodes were stale for 4 s when one was paused. Open

**Found by** an independent check on real processes.

**How it showed.** In an outside audit of `05c38c7c`, with 7 real nodes of which one lied, a node was paused 6 s after another's full disk had been cleared. Within 2 s the other six said `stale`, for 3 to 5 s. No answer was wrong.
The cores were shared with two other meshes and the test suite. It was run once.

**Cause.** Not traced. A node turns stale after 8 s, so each had been behind, or waiting for something, since before the pause.

**Tried, on `b72dba15`.** It did not recur. The audit's order of faults for its default seed has a crash of all with one disk wiped, then the full disk, then the pause.
That was played 5 times on real nodes on busy cores, with 6 more pauses while the liar's smears were being exposed. No other node turned stale, and where lags were read they stayed under 2.5 s.
Nor did one in 60 simulated runs of those faults, or in 36 of the full disk and the pause with syncs up to 5 s slower. The audit's own record was not at hand.

**Tried again, after `3beeb6cf`.** 96 simulated runs of 7 nodes, with a full disk for 8 to 16 s and a pause 6 s after it. A block was made and cleared every second, some slowly, so that lifts were waiting.
The liar smeared and whitewashed, with each of its other tricks but the floods in turn. A message cost 0, 2 or 8 ms of CPU. The paused node was drawn from all seven, and favoured the one whose disk had been full. No other honest node said `stale` in the 12 s after the pause.
Neither that sweep nor the earlier ones ran on `05c38c7c` itself.

**Test.** None, since nothing that was tried shows it.
