# D14: a machine that woke from a suspend said `fresh`

**Found by** the outside checks of `237feff`.

**How it showed.** After ten minutes of suspension a node said `fresh` without the blocks that it had missed, and had a confirmation acknowledged.

**Cause.** Every lag is measured by the uptime, which stands still while the machine is suspended.

**Fix.** Before anything is answered or decided, the node compares its clock with its uptime (`MeshTime.watchTheClock`). If the clock has jumped ahead by over a second it
is `stale`, drafts nothing and takes nothing from the lane, until most of its sample have told it the time in answer to newer probes. What it has missed is added to its uptime,
so every rule for a pause applies, and none is new. On Linux it also reads how long the machine was suspended (`Suspension`), which covers a mesh that sleeps as a whole.

**Tests.** `FreshButWrongTest#aMachineThatWasSuspended*`, `TimeServiceTest#aMachineThatWasSuspended*`. No real machine was suspended, so `Suspension` has not been seen to report one.

**Cost.** A clock that is set ahead looks the same, so it makes its node `stale` for a round trip. The simulator's `A_CONNECTED_NODE_IS_FRESH` allows 3 s for that.

**Left.** A virtual machine whose clock stands still with its uptime has no sign of it until its next probes are answered. No fix exists for that moment.
