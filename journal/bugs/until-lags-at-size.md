# until-lags-at-size

**Found by** arithmetic on the fix of [fresh-with-old-until](fresh-with-old-until.md).

**How it showed.** With 128,000 renewals queued, a fresh node gave a third of the blocks that were accused again an `until` that was too early, with no mark.

**Cause.** A pass over the queue is bounded to 1,024 tallies a tick, and so took over 10 s. The bound cut in silence.

**Fix.** The answers that give such a block's `until` say `stale`: its row in a list or a feed, and `why`. Its state is certain, so events and the answer on its prefix are not marked. The `until` itself still lags.
Two cures for that were not built. To tally at each verdict is the cost that the queue is there to save. To tally at each read lets one list cost a tally for every block.

**Test.** `QueuedRenewalsTest`. It demanded the newer end within 10 s at any length. For the long queue it now takes the mark instead, and demands the newer end, unmarked, a minute later.

**Cost.** With over 22,000 renewals queued, or by arithmetic 1,400 among 3,000 seats, all that have waited 8 s are marked, also those whose end is right.

**Later.** The second tally and its mark are gone, since [only a certificate makes `block`](../only-certificates-block.md) and its `until`.
