# steady-blocks-raise-surge-alert: missing samples passed for quiet ones

**Found by** a model that wrote none of the code, running a pilot.

**How it showed.** At a constant block a second, a new Prometheus fired the critical `RepmeshBlockSurge` for over an hour. And the runbook's query let the next disk go while a node was wiped and down (disk-gate-passes-with-a-node-down).

**Cause.** Both took a missing series for a good one. The alert divided a short history by 6 hours, and a node that is down has no `repmesh_repaired`.

**Fix.** The alert averages over the time that has samples. The query counts the nodes that answer.

**Cost.** The alert's rule takes a subquery.

**Test.** `deploy/monitoring/alerts.test.yml`. The query has only its case, which reads it from the runbook.
