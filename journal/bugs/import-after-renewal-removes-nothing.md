# import-after-renewal-removes-nothing

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** An import's draft that was published after a renewal was confirmed, and freed nothing.

**Cause.** The renewals were dated after all that the draft replaced.

**Fix.** A renewal keeps its entry's place, and such a removal is renewed in turn. See [replacing a policy key](../policy-renewals.md).

**Test.** `KeyReplacementTest.aRemovalThatWasDraftedBeforeARenewalEndsItAndIsRenewedInTurn`.

**Cost.** `roster publish` then asks for a second renewal.
