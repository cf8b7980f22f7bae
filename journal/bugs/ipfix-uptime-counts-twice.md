# ipfix-uptime-counts-twice

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Eight SSH sessions that two IPFIX routers exported 5 s apart were password guessing.

**Cause.** Flows timed by uptime were dated by their arrival, and copies had to agree to 2 s.

**Fix.** The boot time in a record or an option dates them. Copies no longer depend on the routers' clocks.

**Test.** `ExporterQuirksTest.ipfixsUptimeCountsFromTheBootThatARecordOrAnOptionStates`

**Cost.** None.
