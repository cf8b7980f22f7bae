# policy-allow-flushes-at-start

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a lost disk, an unrelated allow in the policy emptied BIRD and the list for a moment.

**Cause.** The policy arrives after the start, so its allows passed for an `allow add`, which sweeps a device that cannot be read.

**Fix.** The policy's allows are treated as those of the config: what may hold them is withdrawn by name, and nothing is swept.

**Test.** `EnforcerTest.afterALostDiskAnUnrelatedAllowOfThePolicyFlushesNothing`, `butWhatThePolicyAllowsIsFreed`

**Cost.** With both ledgers lost, a blackhole strictly inside a newly allowed network stays until the node has caught up.
