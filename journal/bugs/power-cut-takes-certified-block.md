# power-cut-takes-certified-block

**Found by** a model that wrote none of the code, testing decisions.

**How it showed.** Syncs took 1.5 s. All seven nodes listed a certified block and lost power, and six came back `fresh` without it. A lifted block came back likewise.

**Cause.** That of [power-cut-loses-certified-block](power-cut-loses-certified-block.md).

**Fix.** [A seat syncs before it vouches, and recalls its votes](../durable-votes.md).

**Test.** `PowerCutTest`, and the simulator's `blackout-at-a-certificate`.

**Cost.** One sync before each vote.
