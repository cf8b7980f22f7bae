# wipe-restates-acknowledged

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** A request had its 200, and expired. After a wipe its retry counted anew, and made a block at every fresh node.

**Cause.** Only the data folder said which requests had been answered. Without it, the last page passed for unanswered.

**Fix.** That is kept beside the key.

**Test.** `RestatedVerdictsTest.aLostDataFolderDoesNotChangeWhetherARetryCountsAnew`, which failed before.

**Cost.** The sync after keyed posts moves to the key's disk. To put it off for 2 s failed `WaitingPagesTest`. A request that was answered in the moment before a crash still passes for unanswered if it is sent again a life later.

## Since then

Nothing is restated any more: the 200 says `expired`, by the page's stamp alone. The tests are `LateRetriesTest` and `WaitingPagesTest`. See [retries](../retries.md).
