# Sparse rights were counted without a pause

**Found by** a profile, after `bench steady --nodes 100` had [broken the 10 s](../cost-since-32a8cf83.md#a-hundred-real-nodes).

**How it showed.** In the rig at 100 seats, the count took 6% of the core's thread, where its budget was meant to allow 2%.

**Cause.** Any confirmation called for another round, and liars stay debtors for good.

**Fix.** A new debtor is counted at once. Later rounds are apart by a quarter of the time since then, up to 10 s.

**Test.** `SparseRightsTest.anOldDebtorIsCountedOnceInTenSecondsAndANewOneAtOnce`: 4 rounds in 32 s, and 32 without the rule.

**Cost.** A seat that has long been a debtor gets the relief for its [sparse rights](order-still-matters.md) up to 10 s later.
