# power-cut-strands-bans

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a power cut, a bouncer kept a lifted ban for its whole lease.

**Cause.** The ledger was never synced, and a short one passed for whole.

**Fix.** For a device that cannot be swept, additions are synced before it gets them.

**Test.** `DeviceLedgerTest`

**Cost.** A ban reaches bouncers two fsyncs later, 1 s at most. A disk that is slower, or full, does not hold up enforcing, so it can still strand a ban.
