# A renewal at a cut-off node undid a removal

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** An import dropped a network while a key was being replaced. After the heal it was denied again everywhere.

**Cause.** `renew` kept a removal only if its own node held a renewal that the removal ends. The roster voided it, and the cut-off node's renewal spread.

**Fix.** `renew` also renews the last day's removals, up to 1,000. `roster publish` refuses to void any removal that is dated after the roster was made.

**Test.** `KeyReplacementTest`, and its case.

**Cost.** `--forget` frees the room of those removals only a day later.
