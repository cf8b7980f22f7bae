# A restarted node was fresh with a removed entry

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** It answered `denied`, not stale, for 0.6 s.

**Cause.** It held the entry over for renewals, and turned fresh on heartbeats that were too early to end that.

**Fix.** A node does not turn fresh while it holds anything over.

**Test.** `KeyReplacementTest`, and its case.

**Cost.** Such a node is fresh up to a heartbeat later.
