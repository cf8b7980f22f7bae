# A fork undid a queued renewal, and older clears lifted the block

**Found by** a model that wrote none of the code, reading the limits.

**How it showed.** Two honest seats of 11 cleared a block. Two others and a liar then renewed it, behind 5,000 other renewals. Three seconds later the liar forked, another topped the clears up, and every node lifted the block.

**Cause.** A renewal left the queue only for a whole quorum of clears, or near its block's end. So it could lack a certificate for 30 s, or 4 minutes among 3,000, while clears waited for liars to top them up.

**Fix.** `FoundAttacks` puts a renewal that outdates any clear at the front of the next claim. Such clears raise no alert, so each page's clears are looked up among the queued renewals. If the clear is the newer, the evidence raises an alert once a quorum has passed it.

**The option that lost.** To make such a renewal due, like a new block. It would then hold the watermark. Among 3,000, liars' quota buys a clear between any two accusations of a busy prefix, so by arithmetic they could make many times the burst's 6,700 blocks a second due. They now get 1,024 a claim, and can only push others back toward the old wait.

**What it costs.** While renewals are queued, a look at each entry's kind, and a lookup for each clear. Up to 1,024 more findings in a claim.

**What is left** is [a limit](../../docs/limits.md#of-pooling). A fork before the certificate undoes a renewal, as it does a `local` block. A node that hears of the fork first has the same evidence as if the forker had never voted, and must not count it. The liar gains nothing over that.

**Tests.** `QueuedRenewalsTest.aRenewalThatOutdatesAClearGoesAheadOfTheQueue`. The case `size/renewal-lost.py` retires the accuser.

## The fix let one seat fill the room for blocks

**Found by** a model that wrote none of the code, trying to break it. One seat of seven cleared 3,000 busy blocks each second, so every renewal went ahead, and the claims filled that room eight times as fast as before. That would have been 92% in 70 minutes, where new prefixes get 429.

Renewals now go ahead only while claims take under a quarter of the room. So liars can bring the old wait back, and the bug stays open. To let each prefix go ahead once in a wait would let them use that once up too. No test covers the bound, and a run of 4 minutes on real nodes ended at 22% of the room, short of it.
