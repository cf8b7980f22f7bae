# unreachable-counts-as-answer

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A UDP scan and a flood of closed ports gave no verdict.

**Cause.** Suricata counts ICMP errors among the packets to the client.

**Fix.** A flow in the state `new` had no answer.

**Test.** `IdsQuirksTest.anIcmpErrorIsNoAnswer`

**Cost.** None.
