# vote-drip

**Found by** a model that wrote none of the code, [reviewing decisions](../review-of-decisions.md#open).

**How it showed.** Four liars of 21 completed three old claims bit by bit, with long masks. No vote had room for its tips, and every node was `stale`.

**Cause.** W − 2f honest endorsements left the liars a certificate that they could complete in any part, at any time. A vote had to name whatever they completed.

**Fix.** A certificate takes W seats that have counted the finding in time, and the next honest claim covers all that liars could complete. A vote without room names the history of a moment ago. See [the design](../late-certificates.md).

**Test.** `FrozenMeshTest`, `SplitCountsTest`

**Cost.** Certificates are half as large again, need W seats, and come up to a heartbeat later. Blocks are enforced no later.
