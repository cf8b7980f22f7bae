# taxii-ids-change-at-restart

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a clean restart each block came again under a new id, and the first indicators were never revoked.

**Cause.** The table was only in memory, and an id hashed the block's start, which a restart dates otherwise.

**Fix.** Each change is synced to a file in `last-seal` before it is served. A block that goes on keeps its indicator.

**Test.** `AnswersAfterFaultsTest.anIndicatorFromBeforeARestartIsRevoked`, `IndicatorTableTest`

**Cost.** About 115 bytes for each version of an indicator, and an fsync for each poll with news. If the file cannot be read or written, the feeds answer 503.
