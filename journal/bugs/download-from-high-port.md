# download-from-high-port

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** An alert with no direction accused a server at port 8080 for a download.

**Cause.** Only a port under 1024 marked an answer.

**Fix.** With no direction, a packet to an ephemeral port, or from a usual or asked port, is an answer, unless it goes to a usual or asked one.

**Test.** `IdsQuirksTest.aDownloadFromAHighPortAccusesNobodyThoughNoDirectionIsGiven`

**Cost.** Such versions miss some attacks on ports from 32768.
