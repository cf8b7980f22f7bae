# renewed-policy-has-a-gap

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** A node that was paused while a renewal and its roster were published blocked partners and freed denied networks for a moment.

**Cause.** The roster came first, and voided everything at once.

**Fix.** Voided entries stay in force, also through a restart, until the node has met W seats since.

**Test.** `KeyReplacementTest.anEntryHoldsAtANodeThatGetsTheRosterBeforeTheRenewal`.

**Cost.** What nobody renewed ends up to 2 s later, and not while fewer than W seats are in reach. The allows of a removed key alone still end at once.
