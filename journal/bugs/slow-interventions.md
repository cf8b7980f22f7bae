# slow-interventions

**Found by** a model that read the journal.

**How it showed.** A promotion and a lift of 400,000 prefixes took 13 s, at nodes with half a core each.

**Cause.** Each takes a node about 5 s of CPU.

**Fix.** None. With a core for each node [they took 5 to 6 s](../block-origins.md#measured). A promotion on shared cores took 10.7 s.

**Test.** None.

**Cost.** None.
