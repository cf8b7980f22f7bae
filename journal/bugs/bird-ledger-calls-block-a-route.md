# bird-ledger-calls-block-a-route

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A denied network's blackhole was withdrawn for under 0.1 s at a restart.

**Cause.** The ledger still had it as a mere route within a wider block.

**Fix.** A route's origin is saved again whenever its own state changes.

**Test.** `SelectionTest.aRouteThatBecomesABlockOfItsOwnHasANewOrigin`, which failed before.

**Cost.** None.
