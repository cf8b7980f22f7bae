# short-udp-flood

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** Ten seconds of 50,000 packets a second from 100 ports gave no verdict.

**Cause.** The sum was spread over 30 s.

**Fix.** Unsampled records of 3 s or more are spread over their own span.

**Test.** `ExporterQuirksTest.aShortFloodFromManyPortsIsFound`

**Cost.** None.
