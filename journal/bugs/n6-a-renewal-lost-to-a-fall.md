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
Or, above 300 seats, its accusers are [quiet](../second-core/telling.md#quiet-once-blocked) and are retired before they have told it. One or two liars then topped up an older clear, and every node lifted.

**Fix, in part.** The renewal of a block that has any clear is counted, published and saved within a second or two, for up to 20 blocks a second. A later crash of all then loses nothing.

**Tests.** `PendingRenewalsTest`: `andThroughOneAfterWhich*` and `whateverTheChange` fail without the fix. It was not run on real processes.

**Cost.** Up to 20 more tallies and rows of the lane a second.

**Tried, and undone** (`RetiredAccusers`, in `38c84a53`). For 11 minutes after keys were retired, a node looked for a renewal that had been complete before that, on the roster of that time.
`alsoIfNobodyHasCleared` and `andSoDoesOneThatItsAccusersHeldBack` then passed. But an independent tester showed that it failed on real processes ([DA3](#left-da3)).
It also broke the rule that a retired key counts for nothing, and by reading its guard against a thief's back-dated pages was off while a node did not tally. Both tests are now expected to fail.

## Left: DA3

Found by an independent tester of the decisions, on real processes.

**How it showed.** Two of 8 seats renewed a block that nobody had cleared. All crashed 5 or 15 s later, and one of the two was retired, in the roster file or at the first node to start.
All turned `fresh`, and the block kept the end of its first quorum, in 4 runs of 4. So it ends early.
The fix above saves the renewal of a block with clears, unless the crash comes first. Liars could then top those clears up. Neither case has been run on real processes.

**Cause.** A retired key counts for nothing, and nobody had counted the renewal. All that follows is about why the rule that was undone did not mend that: a replay alone is not enough.
A retired key's log is followed only as far as an honest node is known to have followed it. That is saved only for keys that are retired already, so after a crash of all nobody knows.
A node that has the roster before it replays its vault therefore skips that log, and `RetiredAccusers` had nothing to weigh.
`alsoIfNobodyHasCleared` had passed since simulated nodes start on the old roster, and replay before the new one reaches them.

**Test.** `PendingRenewalsTest.alsoIfTheRosterComesBeforeTheReplay` and `alsoIfNobodyHasCleared`, marked as expected to fail.

**Tried: the replay vouches for a retired key's pages in the node's own vault.** The test then passes. But `RetirementsTest.aRestartForgetsNoEndAndMovesNone` fails:
a vault can hold pages that came after the retirement, and a restart made them count. A thief could date those back, so it was left out.

Left to try: when a node first learns of a retirement, save which of that key's pages its vault holds, and replay only those.
The highest number is not enough, since a liar can leave a gap below it and fill that later.

## Left: N6-quiet

Above 300 seats, a renewal that is held back is still lost if its accusers sink or are retired, or if so many seats join that it is no quorum. Liars can then top up older clears (`PendingRenewalsTest.alsoIfTheySink` and `andSoDoesOneThatItsAccusersHeldBack`, marked as expected to fail).
So is one, in any mesh, that seats outgrow during a crash of all, if it had not been counted: the block then ends by its earlier quorum.

The rule that was undone could not serve here either. Seats that have sunk, or were many in a small roster, can still write, and could date accusations back.

**Tried: no block is quiet while a clear is newer than its quorum.** The test then passes. But `ContestsTest.aForkerCountsOnceTowardsAContest` fails, and one liar can end the quiet of any block.
With 23 seats accusing 20 blocked prefixes every 3 s, one seat's clears raised the items told in 30 s from 92 to 4,600, which is every one. A mesh that is sized for the quiet would fall behind on one liar's word, so it was left out.

Left to try: read the pages that were followed before a fall, and weigh those entries as before it.
