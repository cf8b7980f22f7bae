# two-streams-are-a-flood

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Thirty video channels to thirty ports of one receiver were a flood. To one port they were not.

**Cause.** A record passed for a stream only if the last one had its port.

**Fix.** It also does if it has 10 packets a second by itself, or is sampled. A spray over all ports has fewer.

**Test.** `RouterTrafficTest.streamsToManyPortsHaveTheLimitOfOneButASprayDoesNot`

**Cost.** A flood of large packets to several high ports needs 200,000 a second, as it did to one port. `bench carrier-day` blocks 18 of its 30 UDP floods, where it blocked 19 or 20. Calls have small packets, so 400 of them from one prefix to one host are still a flood.
