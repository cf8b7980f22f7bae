# Events and feeds did not mark a block that may be over

**Found by** the model that fixed waiting-lift, by reading.

**How it showed.** While a lift waited for silent seats, `/v1/prefixes` and `/v1/blocks` said `stale` for that prefix. Resent events, `feed`, TAXII and MISP gave it as a plain block.

**Cause.** They went by the node's condition alone.

**Fix.** Each takes the prefix's own mark too. An indicator gets a new version when the mark comes or goes, so that `added_after` finds it. A stream gets no event when the doubt begins, since no state changes, just as when its node turns stale.

**Test.** `FeedRoutesTest.everyFeedMarksABlockWhoseLiftWaitsForSilentSeats`.

**Cost.** The file of indicators has a third word for whether one has ended. Older files read as before.
