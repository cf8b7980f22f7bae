# Q10: a lost disk and then a restart flushed BIRD

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** A node was cut off, wiped, started, and started again before it was fresh. BIRD dropped a block that the mesh held.

**Cause.** With no ledger the node announced nothing, and BIRD drops routes that are still stale at a second restart.

**Fix.** None of its own. [O6](bug-o6-allow-after-a-lost-disk.md) gave BIRD a second ledger, beside the key, after the commit that was tested.

**Test.** O6's, `EnforcerTest.afterALostDiskANetworkOfTheConfigIsFreed...`. No test of the project has the two restarts.

**What is left,** from reading. It happens as before if both ledgers are lost.
