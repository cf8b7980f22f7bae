# G3: a lift from a time that the mesh went back from ended a later block. Partly open

**How it showed.** Twelve of 16 seats run 200 s ahead, and block and lift a prefix. Nine are put back from older disks, and the time with them. Fourteen then accuse the prefix, and all block it.
The other two return after five minutes. One of them was `fresh` without the block. When three liars seconded the lift, every node lifted.

**Cause.** [R5's fix](r5-decisions-from-ahead.md) drops only what is still ahead. By now the old lift is not, and it is dated after the new accusations.
A node that starts also replays its vault before it hears of the [set-backs](s3b-stamps-in-the-future.md), so it counted the pages that the others had passed over, and found the lift borne out.

**Fix.** Every node hears of a set-back within seconds. So a quorum that is dated after one, and was held without hearing of it, may be from the time that was given up.

- A node saves with its decisions which set-backs it knew when it was last fresh. If it hears of more new ones than liars can make, it drops the quorums that are dated after them. What was true comes back by the tally or the lane.
- A node that is not fresh forgets the verdicts and notices of pages that turn out to be passed over.
- Once there are more set-backs than liars can make, nodes that know of different ones do not answer each other in the lane. So the old lift is not shown in the moment before it is dropped.
- Among the papers, the page that sets a log back replaces any later one, since only its stamp tells when that was.

With the lane held up for any set-back, one liar kept three nodes stale for over 10 s after a cut (`SetBackTest`). And an open question that was put again as it was got round the third rule.

**Tests.** `DecisionsFromAheadTest.norDoesTheLiftEndALaterBlock` and `.norIfTheyReturnJustAfterThatTime`.

**Cost.** None in a mesh without set-backs. Otherwise `decisions` on the disk has one more field, and a node that is not fresh rewrites its evidence for each log that it had followed too far.
Once more seats have set back than can be liars, each further one holds up the lane until its paper has spread, which can take over 10 s after a cut. A liar can do that once for each key.

## Their own clears (G3-own). Fixed

**How it showed.** The two that return never set their own logs back, since their stamps are no longer ahead. So their clears counted at every node, dated after the new accusations, and three liars topped them up to a lift. Four such seats needed no liars.

**Fix.** To have them set back would not do, since anyone who holds those pages can show them first. So a page's news says how many set-backs its author knows of.
It counts nowhere, in a tally, a score or a recount, if it is stamped over 10 s after more set-backs that its author had missed than liars of any weight can make: 6 of 16.
A node that has replayed such pages forgets them when it hears of the set-backs. A seat that is asked to hold such a draft sends its papers before its receipt, and the author drafts its verdicts again.

**Tests.** `DecisionsFromAheadTest`: `norDoTheirOwnClears*`, `norDoTheClearsOfFour*`, and for the drafts `whatSeatsPost*`.

**Cost.** `repmesh/16`. Each page has a byte or two more, and an earlier version cannot read it. Pages that an earlier version wrote [count as they did](tw1-an-upgrade-voided-verdicts.md).
Confirmations in a draft that is made again get a 503.

## Seats that could not set their logs back. Fixed

Found by the developer of G3-own's fix, in the simulator.

**How it showed.** The four that stay down are the only holders of the pages from ahead. The eight that were put back have just their last seals, so no log was set back, and the old clears lifted the later block.

**Fix.** A seat whose last seal has been over a minute ahead for 5 s, and that has not set its log back, signs a paper that says so (`WentBack`). It counts as a set-back does, once for each key, but passes over no page.
Setting the log back to the last page that can be had was built first, and failed: such a seat cannot write any page, since a draft is held only on top of the page before it.

**Tests.** `DecisionsFromAheadTest.norIfTooFewLogsWereSetBack` failed before. `norAfterARestartOfThoseWhoKnow` starts from the saved papers.

**Cost.** `repmesh/17`. About 75 bytes for each such key, in a value of its own on the disk. A liar can hold up the lane once more, as with a set-back.

## Retired keys were counted (CA2). Fixed

Found by an independent tester of the core, on real processes.

**How it showed.** The time went back twice, and seven of eight seats got new keys in between. One liar then topped up a clear from ahead, and every node lifted.

**Cause.** A page's count included the set-backs of retired keys, and the list that it was compared with did not. So its author seemed to have missed none.

**Fix.** An author leaves out the keys that it has known for 30 s to be retired. By then its readers know that too.

**Test.** `DecisionsFromAheadTest.norIfKeysThatAreRetiredHadGoneBackBefore` failed before.

**Cost.** If over a third of the keys had set back and are retired at once, a node that still lacks that roster does not count the new pages that reach it first.

## Left (G3-few)

If no more seats know that the time went back than liars of any weight can be, 5 of 16, the old clears count when their time has come, and lift the later block.
`DecisionsFromAheadTest.norIfOnlyFiveSeatsKnowThatTheTimeWentBack` is expected to fail.

Tried: to take the word of more seats than *f*, 4 of 16. That test then passes, but `fiveSeatsCannotVoidTheVerdictsOfTheRest` fails: five seats can hold under 20% of the credibility, and by dating their word back
they void everybody's verdicts at nodes that start. To weigh their word would not do, since a node that starts counts pages before it has the mesh's weights.

From reading, and not tested:

- Pages that are stamped before the set-backs, or within 10 s of them, still count.
- Above 300 seats, accusations that such a page held back can still be told or passed on. `why` may show verdicts that no longer count.
- A block that is uncovered when such a lift is withdrawn is not checked.
