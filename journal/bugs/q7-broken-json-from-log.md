# Q7: `log --json` printed broken JSON when a read failed

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** At a stale node the error object came in the middle of an open array.

**Cause.** The command streams its entries, and a later read threw.

**Fix.** The first object is closed, with `"incomplete": true`. The error follows on its own line, and the exit code is still 1.

**Test.** `LogCommandTest`.
