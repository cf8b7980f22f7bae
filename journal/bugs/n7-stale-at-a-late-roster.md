# N7: all nodes said `stale` when a roster came late. Fixed in part

Found by an independent tester of the core, on real processes.

**How it showed.** A roster was published seconds after its date. Healthy nodes said `stale` for up to a second, and refused confirmations.

**Cause.** A block from in between was under the new floor. [L16's rule](l16-steered-in-a-minority.md) makes a late node `stale` until members bear such a block out, and all were late.

**Fix.** A node does not count as late for a row that it made while the mesh had the old seats too, or within the second after, which an on-time node is allowed as well. That takes so many linked members, who answered under the old seats and were not behind,
that the honest among them are a wide majority of the new ones. They bear the row out whatever liars and new seats say. It is inherited and checked as before.

**Test.** `LateRosterTest`. Both cases fail without the fix.

**Cost.** None.

## N7-growth: the old seats were too few for that

**How it showed.** Nodes still said `stale` for a round of the lane when the mesh grew by over about a quarter, when seats were down, or when the lane was only a sample.

**Fix.** If the members that were as late stand for a wide majority of the new seats, liars included, a node presumes for 2 s that they hold the row (`DecisionLane.wereMostAsLate`). It is `stale` at once if they deny it.
Liars gain nothing by that, since they could keep the row for good by going on to hold it.

**Tests.** `LateRosterTest#alsoIfManyJoin`, `orIfSeatsAreDown` and `orIfTheMeshIsLarge` failed before.

**Cost.** A row of the old seats that is then withdrawn can be shown as `fresh` for 2 s longer, as if the roster had come that much later.
If those who were late are no wide majority of the new seats, the row may well be withdrawn, and they say `stale` by L16's rule. Publish a roster before its date.

## Left: N7-undated

Found by the simulator: scaled seeds 4, 12 and 26 on `5da383df`. In each, a node turned `stale` within 80 ms of a change of seats that was not announced: a retirement, a seat that counted at once, and a new key.
Traced on that commit, each held an unchecked row of the old seats, and had no other reason. So they are N7.

The two fixes do not cover all of it. A retirement has no date, so a node cannot tell how late it is but by its members' last answers. `LateRosterTest#aRetirementJustAsABlockIsMadeTurnsNobodyStale` still shows about a second of `stale`, with two seats of 12 down, and is marked as expected to fail.
No further fix was built: the wait is L16's rule, which keeps a node from being `fresh` with a block of retired liars.
