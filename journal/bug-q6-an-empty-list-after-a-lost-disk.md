# Q6: after a lost disk the list was empty

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** A wiped node answered `GET /v1/enforcers/list` with 200 and nothing while it was `syncing`. It also wrote an empty list file, and ran `reload`.

**Cause.** With no ledger the enforcer knew of nothing, and gave that out as the whole.

**Fix.** The [second ledger](bug-q2-an-old-copy-flushed-the-firewall.md) outlasts the data folder. If both are lost, the route answers 503 until the node has caught up, or a lease has passed.

**Test.** `EnforcingApiTest.aNodeWithNoLedgerHandsOutNoListBeforeItHasCaughtUp`, and Q2's.

**What is left,** from reading. If both ledgers and the list file are lost, as on a new machine, the file starts empty.
