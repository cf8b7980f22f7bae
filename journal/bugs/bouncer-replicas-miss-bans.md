# bouncer-replicas-miss-bans

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** Of six bouncers with one key and address, two got 200 of 1,000 bans.

**Cause.** They share a position, which repeated a change for four polls.

**Fix.** A change is repeated for 125 s, unless the connections show that the bouncer is alone. [The design](../telling-bouncers-apart.md).

**Test.** `DeviceDriftTest.eachOfSixReplicasThatPollOnceAMinuteGetsEveryBan`, `everyReplicaGetsAllOfABurstInItsNextAnswer`

**Cost.** A bouncer that keeps no connection gets each change 14 times at the usual poll, up from 4.
