# restart-counts-blocks-again

**Found by** a model that wrote none of the code, trying a pilot.

**How it showed.** After a restart of the node, the feed had 106 `block` lines for 54 blocks, and `repmesh_blocks_begun_total` counted them all again.

**Cause.** A start announces each held block as a change from `none`. The feed kept no record of what it had told, so it wrote `reset` and everything again.

**Fix.** The counter takes only blocks that date from this run. The feed keeps what it has told in a write-ahead log, and tells the difference. Only marking the repeats was simpler, but could not tell a repeat from a block that began while the node was down.

**Test.** `AfterAStartTest`, `FeedCommandTest.afterTheNodeAndTheFeedHaveRestartedOnlyWhatDiffersIsTold`

**Cost.** One sync for each batch of 64 lines, and memory for each prefix in force. After a crash of the feed, the last second's lines come again. A node that restarts `stale` with no blocks tells their ends, marked, and then the blocks again.
