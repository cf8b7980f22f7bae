# H6: fresh without a block whose accusers all died untold

**Found by** [an independent review](../review-held-back.md).

**How it showed.** Above 300 seats, in a mesh with 0.5 s more delay each way. A quorum accused a new prefix and died before any of it was told. The block came after 12 s if witnesses held the pages,
and after 24 s if only a keeper did. Nodes said `fresh` throughout.

**Cause.** The holders' patience and waves stretch in a slow mesh ([T5](t5-fresh-while-a-block-waits.md)). The prefix looks cold, so no node knew that it waited.

**Fix.** A header and its news show whether a page left entries untold. So every node knows which logs fell silent before those were held against their cell's bound. While over 1% of the seats are such,
it is current only up to their last pages (`ProxyTeller.uncheckedFromMillis`). A log ceases to count once its witnesses [say that they are prompt](v2-healthy-nodes-turn-stale.md), or else once the last wave has been heard.
So dead seats keep no node stale for good.

**Tests.** In `SilentReportersTest`: `orElseNoNodeIsFresh`, `andThenNoNodeIsFreshWithoutTheBlock` and `norWhileTheLastSecondsOfTheDeadMayStillBeOnTheirWay`.

**Cost.** In a slow mesh whose witnesses are not prompt, every node is stale from 9.5 s after over 1% of the seats have stopped until the last wave: up to 30 s more with 0.5 s of delay (simulated). Liars can arrange that in such a mesh.

**By reading.** The last wave is a matter of time. It does not wait for a log whose [bucket](l9-empty-buckets.md) is empty, nor for a keeper that is away.
