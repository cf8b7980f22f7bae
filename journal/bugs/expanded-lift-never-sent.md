# expanded-lift-never-sent

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a restart, a bouncer that takes only addresses went on dropping an allowed /23.

**Cause.** Lifts beyond 65,536 addresses were dropped in silence, the widest first.

**Fix.** Lifts of what only the last run may have expanded wait in a queue. They go newest first, 65,536 addresses at once and then 500 a second. The status names what waits.

**Test.** `DeviceDriftTest.oldLiftsDoNotCrowdOutANewOne`, `everyOldLiftIsSentInTheEndAndShowsUntilThen`

**Cost.** For a lease after a start, such a bouncer may get lifts of bans that it never had.
