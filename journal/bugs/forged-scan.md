# forged-scan

**Found by** a model that wrote none of the code, reading the stated limits.

**How it showed.** Twenty forged SYNs at 30% of the sensors block any prefix that is not allowed.

**Cause.** A failed connection proves nothing about its source.

**Fix.** None: it is [a limit](../../docs/limits.md#at-the-sensor). [The records are the same](../sensor-lower-bounds.md#where-the-records-are-the-same).

**Test.** `IdsQuirksTest.twentyPacketsThatAnyoneCanForgeAreAScan`

**Cost.** None.
