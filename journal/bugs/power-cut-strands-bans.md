# power-cut-strands-bans

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a power cut, a bouncer kept a lifted ban for its whole lease.

**Cause.** The ledger was never synced, and a short one passed for whole.

**Fix.** A device that cannot be swept gets no addition that the ledger beside the key has not synced. At first the wait ended after a second, so a slow or full disk could still strand a ban. Now additions queue behind the number of their write, while lifts and renewals go on.

**Test.** `DeviceLedgerTest`, `EnforcerTest.aDeviceThatCannotBeSweptGetsLiftsButNoBanWhileTheLedgersDiskHangs`

**Cost.** A ban reaches bouncers two fsyncs later. While that disk fails they get none, nor the pieces of a block that an allow cuts.
