# mtr-is-a-scan

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Thirty probes of `mtr --udp` were a scan.

**Cause.** Only ports 33434 to 33689 were traceroute. The range in the source of mtr is 33000 to 65535.

**Fix.** Silence at those ports is no evidence.

**Test.** `IdsQuirksTest.mtrIsNoScan`

**Cost.** UDP scans of only those ports are missed.
