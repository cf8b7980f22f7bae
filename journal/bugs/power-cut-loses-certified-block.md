# power-cut-loses-certified-block

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** Syncs took 0.5 s, all seven nodes lost power, and one accuser stayed down. Six `fresh` nodes lacked 10 of the 26 blocks that they had called certified.

**Cause.** Seats endorsed quorums whose pages were only in memory, and a certificate was shown before any disk had it.

**Fix.** [A seat syncs before it vouches, and recalls its votes](../durable-votes.md).

**Test.** `PowerCutTest`, and the simulator's `blackout-at-a-certificate`.

**Cost.** One sync before each vote.
