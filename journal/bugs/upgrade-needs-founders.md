# An upgrade waited for the founders

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** Five of 7 upgraded nodes stayed stale while two founders were down.

**Cause.** Without a proof, a seat was ready only once it heard most founders.

**Fix.** A disk from before the upgrade has the history, so its seat is ready without them.

**Test.** `UpgradedRosterTest`.

**Cost.** None.
