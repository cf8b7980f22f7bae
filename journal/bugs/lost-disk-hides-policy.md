# lost-disk-hides-policy

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** A seat that had lost its whole disk made two others fresh without a confirmed allow.

**Cause.** A lost policy was named as the empty one.

**Fix.** Such a seat says so in its heartbeat until it has caught up, and enough of the W must be intact to meet any W that acknowledged.

**Test.** `KeyReplacementTest.aSeatThatHasLostItsPolicyMakesNobodyFreshUntilItHasCaughtUp`.

**Cost.** With too few intact seats, nodes are stale until every seat is heard or the silent ones are retired. A seat that keeps its tail and loses both copies of the policy still looks like one that never had any.
