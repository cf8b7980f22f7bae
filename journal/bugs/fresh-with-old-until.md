# fresh-with-old-until

**Found by** a model that wrote none of the code, checking a record of real processes.

**How it showed.** Four of five seats accused 10,000 blocked prefixes again, a second apart. For up to 33 s, fresh nodes gave most of them an `until` that was 20 s too early.

**Cause.** The first new verdict queued a renewal, and the later ones were tallied only at its turn.

**Fix.** Queued renewals are tallied again every 5 s.

**Test.** `OwedWorkTest.aQueuedRenewalShowsItsNewestEndInTime`

**Cost.** Up to 8,192 tallies a second, and 512 at 3,000 seats, which was not measured. By arithmetic, an `until` can still lag by over 10 s with some 60,000 queued renewals, or 4,000 at that size. In `QueuedRenewalsTest` a third do, with 128,000. They are [now marked](until-lags-at-size.md).

**Later.** The second tally is gone, since [only a certificate makes `block`](../only-certificates-block.md) and its `until`.
