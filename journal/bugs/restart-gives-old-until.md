# restart-gives-old-until

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** A node of seven restarted while 15,000 renewals waited. A third of its fresh lists had the `until` from before, up to 17 s after the 200s.

**Cause.** By reading, queued renewals hold no watermark back, and a starting node is fresh from certificates alone. The mark for a long queue needs the evidence, which it has yet to refill.

**Fix.** None: **it is open, and there was no time for an attempt.** One to try is to mark every row's end while the node is partial. Another is to let renewals of over 10 s hold back the watermark by which a node turns fresh.

**Test.** Only `lab/cases/record/restart-gives-old-until.py`, which is a race.

**Cost.** None.

**Later.** Fixed, since [only a certificate makes `block`](../only-certificates-block.md) and its `until`. `QueuedRenewalsTest` plays the restart.
