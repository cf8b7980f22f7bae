# long-absent-seat-stops-start

**Found by** a model that wrote none of the code, testing the fix of [clocks-ahead](clocks-ahead.md).

**How it showed.** Four of seven seats started after an outage of seconds, and took no verdicts. One had been down for an hour.

**Cause.** It measured the outage from its own disk, and took it for too long to believe four clocks.

**Fix.** A node that starts states its saved time, and the outage is measured from what over f have saved. Fewer could be liars who back fast clocks.

**Test.** `DisputedOutagesTest.aSeatThatWasLongAwayCompletesABareMajorityAfterAShortOutage`

**Cost.** About 12 bytes in its answers. A bare majority of which at most f ran lately still waits for another seat.
