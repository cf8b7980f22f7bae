# bird-forgets-longer-routes

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a restart in a cut, BIRD kept the blackhole of an allowed /24 within a blocked /16.

**Cause.** The blackholes of longer routes lived in the BGP session, and in no ledger.

**Fix.** The device only reports such routes. `Selection` makes them pieces of their block, so the ledger, the allowlist and the cap apply. The ledger marks them with a line that older ledgers just lack.

**Test.** `EnforcerTest.theBlackholeOfALongerRouteOutlastsRestartsUntilItIsAllowed`

**Cost.** None.
