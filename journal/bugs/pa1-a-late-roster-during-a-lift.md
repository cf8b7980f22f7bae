# PA1: a late roster during a lift split the nodes. Fixed in part

Found by an independent checker of the promises, on real processes (scaled `roster`, seed 707, on `9704369d`).

**How it showed.** A roster that added a quarter came 24 s after its date. A prefix had been blocked and cleared since, each by a quorum of the old seats alone. Most nodes lifted as the roster spread, and three kept the block for 8 to 15 s more (promise 35).
In the simulator the same steps showed worse: after all had let go, **the block came back at four nodes and stayed**, and they said `fresh`.

**Cause of that.** They had inherited the lift, and members had borne it out, so it lost its mark. When those members withdrew, so did they. That uncovered the block of the old seats, which then had no mark either, and nobody doubted it.

**Fix.** A lift that was inherited takes the block under it along when it is withdrawn, even after it has been borne out (`DecisionTable.withdraw`). A true block comes back by the lane or the tally, as it does for a lift that is still marked.
The note is kept in memory, so a node that restarts between the two steps is not covered.

**Tests.** `DecisionTableTest.norDoesOneThatWasInherited*` and `LateRosterInALiftTest.noBlockComesBack*`. The real run was not repeated.

**Cost.** Eight bytes of memory for each row.

## Left: PA1-turns

This is what the real run showed. About half the nodes hold the block, and half the lift. A lane of 6 members with 5 holders bears the block out. Such a node then counts members with the later lift as holders.
So it is denied only once those have withdrawn, and needs 4 s of its own: 13 s in all. It says `fresh` for part of that time. The splits seen with every seat in the lane stayed under 7 s.

**Test.** `LateRosterInALiftTest.nodesAgreeWithinTenSeconds`, marked as expected to fail.

**Tried, and left out.** Members with a later quorum were not counted as holders if it was inherited (`LoneDecisions.compare`). Seven meshes of eight were still split for 11 to 12 s.

**Left to try.** Let no narrow lane bear out an inherited row while any member opposes it. Meanwhile, publish a roster before its date.
