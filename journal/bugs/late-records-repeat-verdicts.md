# late-records-repeat-verdicts

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** With a second router that exported over five minutes late, one verdict was made 50 times in 10 s.

**Cause.** A finding that was five minutes older than the last passed for a clock that had been set back.

**Fix.** That now takes ten minutes, by which a late record no longer counts.

**Test.** `RecentReportsTest.aSecondRouterThatExportsLateRepeatsNoVerdict`, which failed before.

**Cost.** A clock that is set back by five to ten minutes delays one renewal by that much.
