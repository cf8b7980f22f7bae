# Q10: a lost disk and then a restart flushed BIRD

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** A node was cut off, wiped, started, and started again before it was fresh. BIRD dropped a block that the mesh held.

**Cause.** With no ledger the node announced nothing, and BIRD drops routes that are still stale at a second restart.

**Fix.** [O6](o6-allow-after-a-lost-disk.md) gave BIRD a second ledger, beside the key. If that is lost too, the node opens no session until it has caught up, or has something to announce or withdraw.

**Test.** `EnforcerTest.withTheSecondLedgerBirdMayBeToldSomethingInBetween` and `aLostDiskAndThenARestartDoNotFlushBird`. `BirdIT.aLostDiskAndThenARestartFlushNothing` does it with a real BIRD.

**Cost.** A node with no ledger may not notice that BIRD is down until it has caught up.

## Left: Q10-told

Both ledgers are lost, the node has a block to announce or any network on its allowlist, and it stops again before it has caught up. BIRD drops the earlier routes until the node has.

No fix exists with BIRD set up as the guide says. Two nodes that have lost all and reach no peer are alike, whatever routes their BIRDs hold, since BIRD tells them none. So neither can announce those again. Each must open a session to enforce its block or free its network, and at the end of that BIRD drops what it did not announce (RFC 4724, 4.2).

**Test.** `BirdIT.aRouteOutlivesOneSessionButNotTheNext` shows it. [Another set-up was tried](oa7-a-crash-as-the-session-begins.md#the-second-attempt).
