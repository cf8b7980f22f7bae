# future-stamp-holds-sweep

**Found by** [a review](../review-of-the-last-rules.md#suspected-from-reading-only), and then shown on simulated time.

**How it showed.** One lying partner offered an item that was stamped an hour ahead. A node that was a second behind then ended no sweep for over 7 s.

**Cause.** Such a node leaves an item to the relay until it is overdue, and took that from the offer's unsigned stamp.

**Fix.** An item is no newer than its offer.

**Test.** `LateSweepsTest.anOfferWithAFutureStampHoldsUpNoSweep`

**Cost.** None.
