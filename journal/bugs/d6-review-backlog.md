# D6: liars alone put every block off by over 10 s

**Found by** the outside checks of `237feff`.

**How it showed.** At one engine of 3,000 seats, 599 liars accused 240,000 prefixes and repeated themselves. Reviews were 11.7 s late, and none of 20 real attacks was blocked in time.

**Cause.** A repeat raises a prefix's bound, so each one seemed to take it over the floor, and had all its verdicts read ahead of the real blocks.

**Fix.** A review that cannot find a quorum, and serves only a claim, comes out of the share of the seat whose verdict called for it. Beyond that share it is put off until the threshold may have been reached.
At 3,000 seats that takes liars 31 repeats for each reading, where it took one. A review that may block is never put off.

**Test.** `ReviewBacklogTest`.

**Cost.** A claim that came before its evidence may be answered only when it is made again, a second later. Prefixes that are put off stay in memory, at about 200 bytes each.

## Repeats that no share could pay for

**How it showed.** 599 liars repeated their clears of 2,500 blocked prefixes, within their quotas, and the tally fell behind. So it did with repeats on prefixes that honest votes had brought near the threshold, or with a claim to go with each.

**Cause.** Such a review may change a state, so it cannot be put off. And only a reading could tell a repeat from a new vote.

**Fix.** The node remembers who has voted, and how confidently (`CountedVoters`): for the clears of every block, and for any prefix whose verdicts have called for a review. A repeat then neither raises the bound nor calls for a review.
It remembers only the newest verdicts, as many as are short of the floor. No repeat of those can make a quorum or move one's time. Any other verdict is handled as before, so nothing that matters is put off.

**Tests.** `ReviewCostTest`: `liarsWhoRepeatTheirClears...` and `norDoTheirRepeats...`. `RepeatsTest` compares the engine with a plain tally.

**Cost.** By arithmetic, about 1.2 kB for each such prefix at 3,000 seats, for up to 11 minutes: 290 MB for the 240,000 of `ReviewBacklogTest`. One more lookup for each verdict. The rig was not run with it.

## What is left. Open

Where liars and honest seats together are at the floor, a repeat that is dated back still costs a reading, once the prefix's verdicts span a life. So does each accusation of a block while clears contest it. No fix was tried.

**Tests,** marked as expected to fail. `ReviewCostTest`: `norDoRepeatsThatAreDatedBack`, whose case without back-dating passes, and `norDoTheirAccusationsOfBlocksThatClearsContest`.
With 2,500 such prefixes the tally is 150 and 300 ms behind. They show that lag, and not a late block: for 10 s it would take, by arithmetic, some 100,000 prefixes, each with an honest vote.
