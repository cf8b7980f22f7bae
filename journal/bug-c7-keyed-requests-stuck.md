# C7: a page that was gone stopped all keyed requests

**How it showed.** After `archive move --older-than-days 0` at every node and a restart, each post with an `Idempotency-Key` got 503 for up to an hour, for a reason that was not the true one.

**Cause.** A start reads its keys back from its log, and waited for every page.

**Fix.** The last hour is never archived. The read-back ends at an archived page, and passes over one that every seat has said it lacks: such a page is in no log that a retry could double.
While requests wait for it, their 503 says so.

**Tests.** `StuckOrTwiceTest.aNodeTakesRequestsWithNewKeysThoughAPageOfItsLastHourIsGone`, `aPageIsNotTakenForLostWhileASeatThatMayHaveItIsAway`; `ArchiveCommandIT`.

**Cost.** An hour of each log stays on the disk.

**What is left.** If a page is lost at every seat that answers and another seat is silent, keyed requests still wait, for up to an hour: that seat may have it. The status does not show this. `StuckOrTwiceTest` has it as a known bug. Only the lost page could tell a new key from a retry, so going on at once could log a request twice.
