# R4: liars picked the pages of a recount

**Found by** [an independent review](../review-recount.md).

**How it showed.** Six honest seats of 16 and three liars acknowledge a clear, and then four accusations that renew a block. All stop. The other seven return with the liars, who are now the only holders in reach.
They show the clear, top it up, and hide the accusations. The recount lifts the block.
Or they hide a first block in the same way. When the six returned they took the others' count, so all were `fresh` without that block, and nothing would have brought it.

**Cause.** A recount spoke for the whole mesh, for good, whoever had been absent. It took a log to end where the holders in reach said that it did.

**Fix.**

- A log may go on if its author has not answered, and so many seats are away that they may be all the honest holders of a page: 6 of 16, or 2 above 32 seats.
  A recount assumes that each such log has accused. If the clears could then be outdone, it withholds the lift, unless that [was owed before the unread pages begin](v18-a-true-lift-waits-for-absent-seats.md).
- A node that withholds a lift says `stale`, and closes no other node's gap. It counts again after 10 s, 20 s and so on.
- If more seats were absent than can be liars, it counts that span again as each returns (`SecondLook`). With no lift withheld it stays `fresh` meanwhile, since a liar can be one of them.
- Whom it awaits is on its disk, and a later recount adds to that.
- After an outage of a minute the tally made the same lift. Now clears from before a node's return wait while so many seats are absent, unless they are a quorum without the liars.
  The node says `stale`, and still takes the lift from peers that were there. Above 300 seats [the accusers must answer](t1-topped-up-clears.md) anyway.

**Tests.** `SteeredRecountTest`: `liarsLiftNothingWhile*`, `norAfterAnOutageOfAMinute`, `aTrueLiftIsWithheld*`, `trueClearsFromBefore*`, `aBlockWhosePages*` and `itComesThough*`.

**Cost.** The seven see just the same if the clears are true. So a true lift from the gap can wait too, and all say `stale` and take no confirmations, until enough seats are back or the block ends.
Enough is 11 of 16, and above 32 seats 80% [or more](j3-absent-liars-hold-up-a-recount.md). Liars can play absent. A mesh whose nodes start far apart recounts more than once, and each time liars can date votes into the gap anew. One more small value on the disk.

**Left.** A first block that the liars hide comes only with its holders, and nodes are `fresh` without it until then, as in [D9](d9-both-sides-fresh.md).
The tally's wait has since become [J4's rule](j4-a-top-up-after-a-short-cut.md), which also covers short cuts, and some that liars bridge.
