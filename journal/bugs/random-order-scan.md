# random-order-scan

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A scan that shuffled hosts and high ports gave no verdict.

**Cause.** It has the pattern of a peer-to-peer client whose peers have left.

**Fix.** In part. A SYN with under 8 bytes of options, as masscan, ZMap and `nmap -sS` send, counts in any order. A scanner that uses its system's own SYNs stays open, as shuffled-connect-scan. [The records are the same](../sensor-lower-bounds.md#where-the-records-are-the-same).

**Test.** `IdsQuirksTest.aShuffledScanOfHighPortsIsFoundIfNoOperatingSystemMadeItsSyns`, `IdsQuirksTest.aScanOfHighPortsIsFoundInAnyOrder`

**Cost.** A peer-to-peer client behind a box that strips TCP's options can be accused. Suricata counts Ethernet's padding, which hides the size, and with no flags a SYN-ACK has it too. So there such a scan is still missed.
