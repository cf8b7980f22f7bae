# F2: a liar's stalled log used up the wait for an honest one

**Found by** [an independent review](../review-older-fixes.md).

**How it showed.** From reading, and then in a test. After one poll that lacked only a stalled log, the next gave up an honest log after a second, though the catch-up had hardly waited.
The node would have tallied without it. In whole simulated meshes the honest pages always came within that second.

**Cause.** [X4's fix](x4-scaled-seeds.md) booked a recalled stall as the catch-up's whole budget, which later polls share.

**Fix.** A stall ends the wait only while stalled logs are all that is missing, and spends nothing.

**Test.** `MissingPagesTest.aLogThatHasStoodDoesNotUseUpTheWaitForAnother`.

**Cost.** A stalled log that moves again is waited for like any other: see [F1](f1-a-log-seconded-after-a-cut.md).
