# two-exporters-one-address

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Two softflowd on one host gave a verdict on a prefix that was in no packet. It is also stale-sampling-rate and old-template-after-restart.

**Cause.** Templates and rates were kept by address, for ever.

**Fix.** They belong to a run. A new source port begins one, unless its sequence goes on from another port. So does NetFlow v9 whose uptime and sequence both go back.

**Test.** `ExporterQuirksTest.twoProcessesAtOneAddressEachHaveTheirTemplates`, `ExporterQuirksTest.neitherATemplateNorARateOutlivesARestart`

**Cost.** Records are dropped until the new run sends its templates. IPFIX that restarts at the same port is open: ipfix-restart-keeps-rate.
