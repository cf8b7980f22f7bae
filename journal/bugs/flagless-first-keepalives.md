# flagless-first-keepalives

**Found by** a model that was fixing the sensor, looking for the same mistake elsewhere.

**How it showed.** With no TCP flags, the first keep-alives of 20 connections were a scan.

**Cause.** A packet of 40, 52 or 64 bytes was taken for a SYN, though a bare ACK has those sizes too.

**Fix.** It counts like a datagram of unknown fate: only in a pattern that no client has.

**Test.** `ExporterQuirksTest.theFirstKeepAlivesOfManyConnectionsAreNoScan`

**Cost.** With no flags, [some scans and SYN floods are missed](../sensor-lower-bounds.md#what-it-costs).
