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

## N6-unseen: no node could count it in time

**How it showed.** Simulated, from reading the fix above. All nodes crash within 150 s of a renewal, and have a new roster before they tally again.
Or, above 300 seats, its accusers are [quiet](../docs/telling.md#quiet-once-blocked) and are retired before they have told it. One or two liars then topped up an older clear, and every node lifted.

**Fix, in part.** Two rules. After a crash of all the first mostly fails on real processes: see [DA3](#left-da3).

- For 11 minutes after keys are retired, `RetiredAccusers` looks for a renewal that was complete before that, on the roster of that time. It takes only verdicts from while this node knows those keys to have counted,
  and never a lower bar than the present one. A lift waits until the node has read what they left untold, if that could outdo it. This begins no block, and an inherited one stays so.
  A key is left out once a page of it turns up over 10 s after the change at a node that tallies, since a thief could date that back.
- The renewal of a block that has any clear is counted, published and saved within a second or two, for up to 20 blocks a second. That covers seats that join during a crash of all.

**Tests.** `PendingRenewalsTest`: `andThroughOneAfterWhich*`, `whateverTheChange`, `alsoIfNobodyHasCleared` and `andSoDoesOne*` fail without the fix. Two more show that retired keys hold up no true lift.
No test has a thief. In those with a crash, the nodes replay their vaults before they get the new roster.

**Cost.** Up to 20 more tallies and rows of the lane a second. One more sort in each review of a block, for 11 minutes after a retirement.
Above 300 seats, nodes say `stale` while they cannot get such pages of a retired key. A node that was cut off while keys were retired, and then restarted, takes them to have counted until it stopped.

## Left: DA3

Found by an independent tester of the decisions, on real processes.

**How it showed.** Two of 8 seats renewed a block that nobody had cleared. All crashed 5 or 15 s later, and one of the two was retired, in the roster file or at the first node to start.
All turned `fresh`, and the block kept the end of its first quorum, in 4 runs of 4. So it ends early.
The second rule saves the renewal of a block with clears, unless the crash comes first. Liars could then top those clears up. Neither case has been run on real processes.

**Cause.** A retired key's log is followed only as far as an honest node is known to have followed it. That is saved only for keys that are retired already, so after a crash of all nobody knows.
A node that has the roster before it replays its vault therefore skips that log, and `RetiredAccusers` has nothing to weigh.
`alsoIfNobodyHasCleared` passes since simulated nodes start on the old roster, and replay before the new one reaches them.

**Test.** `PendingRenewalsTest.alsoIfTheRosterComesBeforeTheReplay`, marked as expected to fail.

**Tried: the replay vouches for a retired key's pages in the node's own vault.** The test then passes. But `RetirementsTest.aRestartForgetsNoEndAndMovesNone` fails:
a vault can hold pages that came after the retirement, and a restart made them count. A thief could date those back, so it was left out.

Left to try: when a node first learns of a retirement, save which of that key's pages its vault holds, and replay only those.
The highest number is not enough, since a liar can leave a gap below it and fill that later.

## Left: N6-quiet

Above 300 seats, a renewal that is held back is still lost if its accusers sink, or if so many seats join that it is no quorum. Liars can then top up older clears (`PendingRenewalsTest.alsoIfTheySink`, marked as expected to fail).
So is one, in any mesh, that seats outgrow during a crash of all, if it had not been counted: the block then ends by its earlier quorum. So does a block whose quiet accusers are retired, unless clears contest it.

The first rule above cannot serve here. Seats that have sunk, or were many in a small roster, can still write, and could date accusations back.

**Tried: no block is quiet while a clear is newer than its quorum.** The test then passes. But `ContestsTest.aForkerCountsOnceTowardsAContest` fails, and one liar can end the quiet of any block.
With 23 seats accusing 20 blocked prefixes every 3 s, one seat's clears raised the items told in 30 s from 92 to 4,600, which is every one. A mesh that is sized for the quiet would fall behind on one liar's word, so it was left out.

Left to try: read the pages that were followed before a fall, and weigh those entries as before it.
