# renewal-undoes-removal

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** A deny was removed and an allow replaced while the draft of a renewal went round. Publishing the draft brought both back.

**Cause.** The renewal was a new change with a later date, and the removal replaced only what its author had seen.

**Fix.** A renewal keeps its entry's place in the order. See [replacing a policy key](../policy-renewals.md).

**Test.** `KeyReplacementTest.aRenewalsDraftUndoesNothingThatWasConfirmedMeanwhile`.

**Cost.** A node holds up to three copies of an entry until the next floor.
