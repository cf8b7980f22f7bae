# M2: a liar's invitations kept polls of all seats going for ever

**Found by** [an independent review](../review-third-log-fixes.md).

**How it showed.** A liar invited the key of a guest that had written, and did not answer questions about it. Each witness of the new number asked it again every 4 s, without end. No key was stolen, and nobody read.

By arithmetic, 600 liars among 3,000 seats can give a key 4,800 numbers. That is some 60 polls at each node, and over 9,000 questions a second to the silent liars. Those share [the 2,000 a second of all reads](reads-ask-every-seat.md).

**Cause.** Since [O1-thief's fix](o1-a-guest-is-given-a-seat.md#a-thief-and-a-liar-o1-thief), repair asked the seats about each second number of a key at each review.

**Fix.** It asks only about rows, which liars cannot add.

**Test.** `FirstLogTest.aLiarsInvitationsStartNoPollsThatNeverEnd`, at 10 seats.

**Cost.** Repair fetches a thief's log under a second guest's number, as it did before that fix. A read by id still asks the seats.
