# one-slow-clock-sets-time

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** Three of five nodes started first, one on a clock that was reset. The mesh stayed two hours behind, and an ended block came back.

**Cause.** Clocks in dispute waited 10 s for the silent seats, and then the earlier won.

**Fix.** A clock that its own disk refutes has no say. A time that half the clocks have left behind waits for as long as the silent seats could overturn it.
A start on links of 300 ms also lost that delay each time. A node now keeps its own clock's time if the delay explains the difference.

**Test.** `WrongClocksTest`, `MeshClockTest.restartsOnSlowLinksDoNotWalkTheTimeBack`

**Cost.** Such a start waits for another seat or for the clock to be put right, and its status says so.
