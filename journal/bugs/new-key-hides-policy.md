# A rebuilt seat hid a change of the policy

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** Three of five seats confirmed an allow. One was rebuilt with a new key while the other two were cut off, and fresh nodes blocked the partner.

**Cause.** A new key has a tail, so its empty policy passed for intact.

**Fix.** A seat's later key counts as having lost its policy.

**Test.** `KeyReplacementTest`, and its case.

**Cost.** If most seats get new keys at once, a mesh with policy keys is stale until every seat is up or retired. Nodes name the missing ones.
