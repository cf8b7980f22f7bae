# first-run-drops-neighbour

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A sensor with no saved allows began while its node was syncing. It dropped the verdict on an attacker next to an allowed /32, and exited 0.

**Cause.** Every held verdict that overlapped an allow was dropped, since it might rest on that address.

**Fix.** Until the first policy comes, the sensor notes whom it has weighed. It drops a verdict only if an allowed address is among those.

**Test.** `SensorPipelineTest.aFirstRunDropsOnlyTheHeldVerdictsThatAnAllowedAddressHadAPartIn`, which failed before. The script seemed to fail after the fix too, but it lay in a folder without its harness.

**Cost.** Beyond 200,000 addresses, or with verdicts of an earlier run, the sources are unknown and the old rule holds.
