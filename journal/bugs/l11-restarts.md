# L11-restarts: late notices split a mesh whose nodes have restarted

**Found by** the outside checks of `237feff`, among the documented limits.

**How it showed.** Support was 20.5%, and liars drew one honest notice just before the deadline. Over 11 minutes later, 9 of the 13 honest nodes restart. The three liars then give
their notices to three of the others, which block, alone. If the liars also attest the block to those three, they keep it until its hold ends: 48 minutes in the run.
If they only repeat their notices, each node takes the block back after 5 s and at once makes it again. The prefix had a real quorum, so this breaks promise 2, and not promise 3.

**Cause.** Since [the fix for held-back notices](l11-nodes-that-stay-apart.md) a notice counts for 70 minutes, but a node that starts replays 11. Those that still have the old notice
count seven, and hold the quorum. The rest count three, which liars could have given. And a withdrawal leaves the notices in place, so the next review makes the block again.

**Test.** `LateNoticesTest#theySplitNobody*`. It plays engines, and gives the liars' notices to chosen nodes directly. On real nodes they would have to keep their pages from spreading, as in [D7](d7-vote-at-one-node.md).

**Fix.** The liars' attestations [no longer end the doubt](w3-copied-lone-block.md), so the three withdraw. And a withdrawal drops the notices that carried the row: most members lack them, or they would hold it too.

**Cost.** None. **Left.** Those few nodes block for about 5 s, on a quorum that was real.
