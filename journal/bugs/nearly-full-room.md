# Near the end of a small room, single verdicts got 429 for hours

**Found by** a model that wrote none of the code, filling the room for blocks with `evidence_mib = 32`.

**How it showed.** With over 87.5% of the room taken, one large batch was admitted. After it every new verdict got 429.

**Cause.** `BlockRoom` has one token bucket for small requests and one for large ones. A request was small if it cost half of what the rate gives in 10 s. Under 43 MiB that is less than one verdict, so it waited behind the batch: 1,000 prefixes take nearly two hours.

**Fix.** The small requests' bucket holds two verdicts at least. The rate is the same, so it costs nothing.

**Test.** `BlockRoomTest`, which failed before for rooms of 12 and 24 MiB.
