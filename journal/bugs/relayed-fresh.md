# relayed-fresh

**Found by** a model that wrote none of the code, reviewing the documented limits.

**How it showed.** A node that liars gave only heartbeats and certificates stayed `fresh` for as long as its cut lasted, and confirmed.

**Cause.** Freshness asked for no page, so that a node could be fresh while it refills.

**Fix.** A fresh node must also have, without a gap, the pages that W seats wrote 25 to 50 s ago. Older ones are still left to the refill.

**Test.** `RelayedHeartbeatsTest`

**Cost.** After a cut of over 25 s, a node is fresh only once it has the last page of W logs.
