# A retirement hid a change of the policy

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** Three of five seats confirmed an allow. Two were retired while the third was down, and the other two were fresh without it.

**Cause.** W of the new roster need not meet the W that acknowledged.

**Fix.** A node that was not current as seats left counts as having lost its policy. The rule for lost policies then applies, so no message or flag is new. A change of the last 10 s before the retirement is not covered.

**Test.** `KeyReplacementTest`, and its case.

**Cost.** After a retirement in an outage, a mesh with policy keys is stale until every other seat is up or retired.

**Fixed since** by [sealing and handing over](../seal-and-handover.md) each roster. The closing names the policy, however new its last change: `KeyReplacementTest.norOneThatComesJustAfterTheChange`.
