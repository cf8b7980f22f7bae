# Q9: just after a start, a banned address had no ban

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** With 30,000 blocks, `/v1/decisions?ip=` answered `null` for the first 0.4 s after a restart.

**Cause.** The API began before the enforcer had loaded its ledger.

**Fix.** Such a question waits until it has.

**Test.** `BouncerRoutesTest.aQuestionAboutAnAddressWaitsUntilTheLastRunsBansAreBack`.
