# N6: a renewal was lost if the scale fell before it was tallied

Found by an independent tester of the core, on real processes.

**How it showed.** Two of 8 seats blocked a prefix, one honest seat cleared it, and the two accused again. 20 s later one of them was retired, or sank. One liar then topped up the old clear, and every node lifted, `fresh`.

**Cause.** The review of a block's new accusations is put off by up to 150 s, and was then made on the seats and weights of that moment. A new key, a fork and seats that join lost the renewal in the same way.

**Fix.** `PendingRenewals` lists the blocks that have gained support since their review. They are counted on the outgoing scale before the seats change, a fork is proved, weights fall, the tally stops, or the node stops cleanly.
Small rises of a block's time are then published too, so that they reach the disk and the peers. Whether such a row is inherited goes by when its accusation came.
It has changed no state, so it makes no late node `stale`.
Falls of up to a twentieth of a point in all are overlooked, so a renewal under 21.05% can still be lost to them.

**Test.** `PendingRenewalsTest`. Eight cases fail without the fix.

**Cost.** Each such event reads the evidence of all blocks that were accused since their last review, in one step. Not measured at 3,000 seats.

## Left: N6-unseen

A renewal is still lost if the scale falls before nodes can count it:

- Above 300 seats, its accusers were [quiet](../docs/telling.md#quiet-once-blocked) and had not told it, or their pages were on their way ([N8](bug-n8-holders-withdrew-in-turn.md)).
- All nodes crash within 150 s of it, and have the new roster before they tally again.

The block then ends by its earlier quorum, and liars can top up clears from between the two. Both cases are in `PendingRenewalsTest`, marked as expected to fail.

**No fix was built.** A retired key must count for nothing, since it could date a vote back. Left to try: withhold a lift whose clears are older than a retirement or a fall, while those seats' unread entries could have outdone them.
For the second case, review renewals within seconds whenever there is time to spare.
