# one-fast-clock-among-reset

**Found by** a model that wrote none of the code, testing the fix of [one-slow-clock-sets-time](one-slow-clock-sets-time.md).

**How it showed.** Five nodes restarted, four on slow clocks and one two hours fast. All were `fresh` without a block that had an hour left.

**Cause.** Clocks that their disks refute had no say, so one clock of five was believed outright.

**Fix.** The time still follows that clock, but [ends no block](../disputed-outages.md) until W clocks agree.

**Test.** `DisputedOutagesTest.aFewFastClocksAmongResetOnesEndNoBlock`

**Cost.** If the few were right, blocks that ended in the outage are back, marked `stale`, until 60% of the clocks are set.
