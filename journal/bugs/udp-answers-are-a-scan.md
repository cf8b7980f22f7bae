# udp-answers-are-a-scan

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A tracker's answers to a carrier's NAT were a scan.

**Cause.** One client port in 9,000 is an amplifier's, and the other answers counted for nothing.

**Fix.** An address that sends to 20 ordinary high ports is a server. Its datagrams of unknown fate to ports from 1024 are no tries.

**Test.** `ExporterQuirksTest.aServerWhoseClientsHappenToHaveAnAmplifiersPortIsNoScanner`

**Cost.** In routers' flows, a UDP scanner of high ports can hide that way.
