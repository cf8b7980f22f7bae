# first-packet-flags

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A visitor with 20 HTTPS connections through RouterOS was blocked as a scanner.

**Cause.** A record with SYN alone was a failed try, whatever its size. RouterOS exports the first packet's flags.

**Fix.** Three or more packets that are too large for SYNs are a session. From then on, that exporter has tries only where all packets have one size that a SYN can have.

**Test.** `ExporterQuirksTest.aSessionWithOnlyItsFirstPacketsFlagsIsNoTry`

**Cost.** A scanner that sends three large SYNs to each target passes for a client.
