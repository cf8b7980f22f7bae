# V7: a retry was logged twice after archiving and a restart

**Found by** an independent check on real processes.

**How it showed.** In the scenario `archiving`, whose files look two hours old, retries of requests that were 5 minutes old were logged again.

**Cause.** [C7's fix](c7-keyed-requests-stuck.md) ends the read-back of keys at an archived page, and never archives the last hour. But that hour went by file times and the wall clock,
and the read-back by the pages' stamps. They differ after an outage, and with a clock that is ahead.

**Fix.** Both use `KeyWindow`. Archiving counts back from the end of each log as a start does, and leaves every volume with a page of that hour. A page that the node lacks counts for no time.

**Tests.** `ArchiveLeavesTheKeysTest`. `ArchiveCommandIT` shows that a real node still archives what is older.

**Cost.** Archiving first reads the last hour of each log that has something to move. That hour stays for good in the log of a node that has left.

**What is left.** The scenario `archiving` lasts minutes, so it now archives nothing: it plays this bug, but no longer C2, C7 or C8 on real processes.
`archiving-after-an-hour` keeps the old demand that pages move. It takes 70 minutes, and has not been run. `RewrittenHistoryTest` and `OldPagesTest` play archives in the simulator. What an earlier version has archived stays archived.
