# A full policy refused the runbook's emergency steps

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** With 10,000 entries, `policy vouch` and `policy allow 0.0.0.0/0` were refused.

**Cause.** They took room like any entry.

**Fix.** They need none. There are only two such prefixes, and a vouch for each site.

**Test.** `KeyReplacementTest`.

**Cost.** None.
