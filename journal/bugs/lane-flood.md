# A node that had only the lane went stale in a flood, if answers were slow

Who found it was not recorded.

**How it showed.** With 6,600 new blocks a second and answers of up to 1 s, its lag passed 8 s. It said `stale`, so no answer was wrongly fresh.

**Cause.** As a flood began, a member's room was 0.3 s of it, and grew by one row for each that was taken. So slow members were made to wait, fell behind by more than an answer holds,
and were from then on read by scans of their whole tables ([figures](../decision-lane.md#room-in-a-flood)).

**Fix.** Each row that the lane has lately brought makes room for 32, up to the same limit. Liars alone still bring none. The worst lag is now 3.1 s (simulated, 10 runs of 10 s and one of 30 s).
Larger answers, and readings that skip the scan, were tried first: 1 run in 3 still went stale in its first 9 s.

**Tests.** `LaneInAFloodTest`.

**Cost.** The room that liars can fill reaches its limit after 1,900 rows, in place of 60,000.

**Left.** A node that starts in the middle of such a flood still has to scan, and may be seconds longer in turning fresh.
