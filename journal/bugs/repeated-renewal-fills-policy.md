# repeated-renewal-fills-policy

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two lists named the same 9,900 networks. `policy renew` was interrupted and repeated, and could then never finish. Removals were refused too, and the only way on dropped 3,672 entries.

**Cause.** The cap on copies counted renewals like new entries, and a repeated renewal began with those that were done.

**Fix.** Renewals may use the room that peers allow, less 2,000. A change that drops another is taken. The entries with the oldest copies are renewed first. A second tester found that new entries were still refused after such a renewal, so renewals now take no room from those either.

**Test.** `KeyReplacementTest.aPolicyThatIsFullOfChangesStillTakesRenewalsAndRemovals`, which failed before.

**Cost.** A policy of over 49,000 entries must lose some before it can be renewed.
