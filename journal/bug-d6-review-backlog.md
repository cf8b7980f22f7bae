# D6: liars alone put every block off by over 10 s

**How it showed.** At one engine of 3,000 seats, 599 liars accused 240,000 prefixes and repeated themselves. Reviews were 11.7 s late, and none of 20 real attacks was blocked in time.

**Cause.** A repeat raises a prefix's bound, so each one seemed to take it over the floor, and had all its verdicts read ahead of the real blocks.

**Fix.** A review that cannot find a quorum, and serves only a claim, comes out of the share of the seat whose verdict called for it. Beyond that share it is put off until the threshold may have been reached.
At 3,000 seats that takes liars 31 repeats for each reading, where it took one. A review that may block is never put off.

**Test.** `ReviewBacklogTest`.

**Cost.** A claim that came before its evidence may be answered only when it is made again, a second later. Prefixes that are put off stay in memory, at about 200 bytes each.

**Left, and not tried.** `ReviewCostTest` has a marked test, in which 599 liars repeat their clears of 2,500 blocked prefixes, within their quotas, and the tally falls behind. From reading: where honest votes bring very many prefixes within a repeat of the threshold, each repeat still costs a reading. So does a repeat with a claim to go with it, or a clear on a blocked prefix.
The last two cannot take the work that is kept for blocks, but could make a node say `stale`. Serving the seats in turn would close these, and needs a measure of lag that leaves the liars' queues out.
