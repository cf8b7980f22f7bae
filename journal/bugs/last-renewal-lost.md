# last-renewal-lost

**Found by** a model that read [the design](../certified-history.md).

**How it showed.** A renewal had no certificate when all nodes stopped. One of its accusers was retired before they were back, and the block kept its older end.

**Cause.** A start found renewals again by the weights of then. To count a retired key instead would let its thief date pages back.

**Fix.** Each node saves the quorums that it has shown, and afterwards vouches for them on that record. A thief cannot add to it, and a certificate takes as many seats as ever.
The record holds no watermark back, so one that few seats share makes nobody `stale`.

**Test.** `LostAccusersTest.anUncertifiedRenewalOutlastsAnOutageOfAll`, and the cases after it

**Cost.** Up to 16 KB/s of writes while renewals wait, and 140 KB/s if hundreds of thousands do. A power cut can take the last 2 s of the record, or 30 s of a long one.
A renewal that under W − f of the remaining seats had shown is still lost. To the others it looks like one that liars and misled seats have made up.

**Later.** The record is gone, since [only a certificate makes `block`](../only-certificates-block.md). No answer has such a renewal's end, and it counts by the accusers that are left.
