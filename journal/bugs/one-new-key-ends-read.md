# one-new-key-ends-read: a new key among cut-off seats ended its old log early

**Found by** a model that wrote none of the code, testing a record of requests under faults.

**How it showed.** Of 5 seats, 2 were cut off. A third got a new key and started among them, and they read its old log short.

**Cause.** The new key counted toward the log's end, though it knew none of its seat's receipts.

**Fix.** None was needed any more: since [logs are taken over](../taking-over-logs.md), its case gives 503s in the cut, and the whole log after it.

**Test.** `TakeoverTest.aNewKeyAmongCutOffSeatsEndsNoLogEarly`.

**Cost.** None.
