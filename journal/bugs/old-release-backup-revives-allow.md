# A backup from before the upgrade undid `allow remove`

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** An attacker was allowed again at a ready node.

**Cause.** That backup has no copy of the list, so its lines passed for edits.

**Fix.** The first copy is kept, and stands in for the missing one.

**Test.** `LiveAllowlistTest`, and its case.

**Cost.** One small file.
