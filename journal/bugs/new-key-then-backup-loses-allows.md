# An old backup overwrote a newer allowlist

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** After `last-seal` had been lost, a restored data folder undid later changes.

**Cause.** The copies were numbered from 1 again, so the backup's looked newer.

**Fix.** A copy's number follows the higher of the two.

**Test.** `LiveAllowlistTest`, and its case.

**Cost.** None.
