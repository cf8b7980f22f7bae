# ipfix-restart-keeps-rate

**Found by** a model that was fixing the sensor, looking for the same mistake elsewhere.

**How it showed.** An IPFIX exporter that restarted at the same source port kept its rate and templates.

**Cause.** A restart was known by the uptime, which IPFIX lacks.

**Fix.** A sequence number that falls to 0, or by over half and over 1,024, begins a new run.

**Test.** `ExporterQuirksTest.norDoesARateOutliveARestartOfIpfixAtTheSamePort`

**Cost.** A datagram that is overtaken at the very start of a run looks the same, and costs the wait for the next templates.
