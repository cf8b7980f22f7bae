# CA3: after a late roster, one liar had a true lift withdrawn

Found by an independent tester of the core, on real processes.

**How it showed.** Two of seven founders lift a block. A roster, dated before that, adds two seats and retires one of the two. One founder is down, and a liar shows no row. Within 14 s every honest node blocked the prefix again, `fresh`.

**Cause.** The lift was inherited, and the new seats could not recount it without the retired key. [W6's fix](w6-true-block-refused.md) noted what the tally had seen only for blocks.

**Fix.** `SeenSupport` is kept for whichever stance leads. A founder vouches again for a lift that it saw reach 21% of all the seats that counted, later than the block's quorum.

**Tests.** `InheritedLiftsTest`. `oneThatWasNot*` shows that a lift of 18% still goes.

**Cost.** What W6's fix costs for a block, now for each cleared prefix too. No format changes. A lift that the released version saved has no such note.

**Left.** The limits of [W6-wiped](w6-true-block-refused.md#left-w6-wiped) hold for lifts too, from reading.
