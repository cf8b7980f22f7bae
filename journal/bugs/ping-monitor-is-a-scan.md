# ping-monitor-is-a-scan

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** Twenty dropped pings were a scan.

**Cause.** At a two-way tap an unanswered ping was a failed connection.

**Fix.** Pings need about 5,000 hosts at any tap, as the manual says.

**Test.** `IdsQuirksTest.aMonitorWhosePingsAreDroppedIsNoScanner`

**Cost.** Smaller sweeps are missed.
