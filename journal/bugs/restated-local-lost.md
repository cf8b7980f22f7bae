# restated-local-lost: a restated verdict made no local block

**Found by** a model that wrote none of the code, testing the fixes of logs.

**How it showed.** A verdict of 0.99 was acknowledged to a retry after its life. It counted in the pool, but its own node said `none`.

**Cause.** Local decisions heard only of new posts, and a start recalled only entries.

**Fix.** Both take restated verdicts too.

**Test.** `RestatedVerdictsTest.aSureOneBlocksLocallyAgainAndAfterARestartToo`.

**Cost.** None.

## Since then

Nothing is restated any more: the 200 says `expired`, by the page's stamp alone. The tests are `LateRetriesTest` and `WaitingPagesTest`. See [retries](../retries.md).
