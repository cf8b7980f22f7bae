# limits-abort-nft-list

**Found by** a model that wrote none of the code, trying to break the fixes at the enforcers.

**How it showed.** Once a limited prefix had sent SYNs, Debian 12's `nft` 1.0.6 aborted on any `list`, of other tables too.

**Cause.** The set of SYNs had a key of five fields, one a plain number. That `nft` can list such a key with four.

**Fix.** The two ports are one field. The set has a new name, since its type differs. Plain types for all five were refused by `nft`.

**Cost.** After an upgrade the old set stays in the table, empty.

**Test.** `NftablesRepairIT.aLimitHoldsAcrossABridge`, and the case.
