# reset-skips-changes

**Found by** a model that wrote none of the code, reading the earlier fixes.

**How it showed.** A restarted syslog feed could skip changes that it had yet to tell.

**Cause.** It took 3 s for proof that it had caught up, and then began its `reset`.

**Fix.** The stream says `: caught up`, and the feed waits for that.

**Test.** `FeedCommandTest.theResetAfterARestartWaitsForChangesThatAreSlowToCome`

**Cost.** The `reset` comes up to 10 s later.
