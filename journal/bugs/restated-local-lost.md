# restated-local-lost: a restated verdict made no local block

**Found by** a model that wrote none of the code, testing the fixes of logs.

**How it showed.** A verdict of 0.99 was acknowledged to a retry after its life. It counted in the pool, but its own node said `none`.

**Cause.** Local decisions heard only of new posts, and a start recalled only entries.

**Fix.** Both take restated verdicts too.

**Test.** `RestatedVerdictsTest.aSureOneBlocksLocallyAgainAndAfterARestartToo`.

**Cost.** None.
