# clocks-minutes-ahead

**Found by** a model that wrote none of the code, reviewing the documented limits.

**How it showed.** Four of seven nodes started first on clocks that were ten minutes fast. All seven were then `fresh` without a block that had minutes left.

**Cause.** A bare majority must write after a short outage, and its stamps bind the mesh's time. Blocks went by that time alone.

**Fix.** An outage [stays open](../disputed-outages.md) until W clocks bear it out. Earlier blocks, certified or not, last longer by what the clocks deny.

**Test.** `WrongClocksTest.norIfTheyAreOnlyMinutesFast`, `DisputedOutagesTest`

**Cost.** The mesh's time stays ahead, so earlier verdicts still expire that much sooner. Ended blocks stay in memory three minutes longer.
