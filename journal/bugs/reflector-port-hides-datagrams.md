# reflector-port-hides-datagrams

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** A UDP flood and a UDP scan gave no verdict if they came from port 37810, which Linux hands to any client.

**Cause.** [Six more reflectors' ports](answers-taken-for-tries.md) excused datagrams of any size.

**Fix.** RDP and Dahua's discovery reflect large answers, so their ports excuse only datagrams from 400 bytes, or of unknown size. The other four can answer with small ones, and are below Linux's ephemeral range.

**Test.** `TrimmedAndDoubledLogsTest.smallDatagramsAreNoAnswersOfAServiceWithLargeOnes` and `StatedScopesAndTimesTest.aFloodFromAnEphemeralPortIsToldFromAReflectorsBySize`, which failed before.

**Cost.** The size was not tried on real reflectors. An attack that looks the same as answers [is still missed](one-source-port-hides-attacks.md).
