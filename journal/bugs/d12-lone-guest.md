# D12: a guest blocked alone, for good

**Found by** the outside checks of `237feff`.

**How it showed.** Standard seed 7438. A guest heard of a fall 4 s after the seats, so it saw 22.3% and they 20.97%.

**Cause.** A lone block stays while its evidence reaches 20%, since the peers will back it. But seats do not hear a guest's claim.

**Fix.** A node without a seat keeps a denied decision only while it sees 22% on its current weights. Withdrawing that too would have its tally make the block again at once.

**Test.** `LastingSplitsTest#aGuestThatBlocksAloneIsFollowedOrWithdraws`. **Cost.** None.

**Left.** The guest blocks for about 5 s, and for longer while its weights stay over a point too high.
