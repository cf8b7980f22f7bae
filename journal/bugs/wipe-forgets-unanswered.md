# wipe-forgets-unanswered

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** A request got 503 in a cut of over a life. After the heal and a wipe, its retry got a 200 and counted nowhere.

**Cause.** That of [wipe-restates-acknowledged](wipe-restates-acknowledged.md): older pages passed for answered.

**Fix.** The same.

**Test.** `RestatedVerdictsTest.aLostDataFolderDoesNotChangeWhetherARetryCountsAnew`, which failed before.

**Cost.** A seat that loses `last-seal` still forgets it. No other node can know what a client was told.

## Since then

Nothing is restated any more: the 200 says `expired`, by the page's stamp alone. The tests are `LateRetriesTest` and `WaitingPagesTest`. See [retries](../retries.md).
