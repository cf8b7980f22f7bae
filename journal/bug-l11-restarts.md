# L11-restarts: late notices split a mesh whose nodes have restarted. Open

**How it shows.** Support was 20.5%, and liars drew one honest notice just before the deadline. Over 11 minutes later, 9 of the 13 honest nodes restart. The three liars then give
their notices to three of the others, which block, alone. If the liars also attest the block to those three, they keep it until its hold ends: 48 minutes in the run.
If they only repeat their notices, each node takes the block back after 5 s and at once makes it again. The prefix had a real quorum, so this breaks promise 2, and not promise 3.

**Cause.** Since [the fix for held-back notices](bug-l11-nodes-that-stay-apart.md) a notice counts for 70 minutes, but a node that starts replays 11. Those that still have the old notice
count seven, and hold the quorum. The rest count three, which liars could have given. And a withdrawal leaves the notices in place, so the next review makes the block again.

**Test.** `LateNoticesTest#theySplitNobody*`, marked as expected to fail for the restarts. It plays engines, and gives the liars' notices to chosen nodes directly. On real nodes they would have to keep their pages from spreading, as in [D7](bug-d7-vote-at-one-node.md).

**The fix stays.** Without it this test passes. But the old case then splits the mesh for 59 minutes if the liars attest the block, and needs no restart.

**Not tried.** A node counts a notice towards holding a quorum only while its page is one that every node would replay. Or a seat gives its notice again while the quorum is not held.
