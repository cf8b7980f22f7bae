# answers-taken-for-tries

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A SYN flood's victim at a high port, and a reflector at a port that was not listed, were accused of scans.

**Cause.** With no flags, a SYN-ACK has a SYN's size. Reflectors were known only by a list.

**Fix.** Flagless packets from one port to many unusual ones of a host may be answers. A datagram of over 576 bytes is no probe. The list has six more ports, two of them [only for large datagrams](reflector-port-hides-datagrams.md).

**Test.** `StatedScopesAndTimesTest.packetsOfASynsSizeThatAllComeFromOnePortMayBeAnswers` and `TrimmedAndDoubledLogsTest.norAreTheLargeAnswersOfAnUnknownReflector`, which failed before.

**Cost.** A scanner who looks the same [is missed](one-source-port-hides-attacks.md). An unlisted reflector's small answers still cannot be told from probes.
