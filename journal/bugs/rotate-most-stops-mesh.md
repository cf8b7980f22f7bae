# New keys for most seats stopped the mesh

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** With new keys for 4 of 7 seats, all stayed stale.

**Cause.** A new key learnt its marks only from half the old keys, and fewer were left.

**Fix.** It also learns from W new seats and all but f of the old keys that are left. The seed that showed unlearnt-seats passes with this.

**Test.** `TakeoverTest`.

**Cost.** A new key polls for each log, within the budget for upkeep.
