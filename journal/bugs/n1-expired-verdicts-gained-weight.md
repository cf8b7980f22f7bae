# N1, N4: expired verdicts were weighed by the present

Found by an independent tester of the core, on real processes. A tester of operations found the seat that joins.

**How it showed.** Verdicts that had never been a quorum blocked one prefix and lifted another, at every node, `fresh`.

- N4: 1.1 of 6 seats had voted, and their verdicts had expired. Then a seat was retired. A seat that began to count did the same with its own expired verdicts.
- N1: a liar at 0.42 and an honest 0.4 had voted. All nodes were down for 13 minutes, in which the liar's charges faded. The recount weighed it at 0.89.

**Cause.** The tally looks back over its whole memory, and a recount over a hold. Both used the weights of the present, and the tally its bar too. So did the agreement at the edge.

**Fix.** All three use `PrefixEvidence.quorumOfItsTimeMillis`. Once a quorum's oldest verdict has expired, no seat counts for more than it has risen from since, a seat that has joined since counts for nothing, and the bar is that of the largest roster since.
`PastWeights` remembers that for a hold, and is saved with credibility. A change is dated when the node sees it, so a time in which it was down has the worse of before and after.
A node that was away adds what more than *f* of its peers remember. Liars can neither add to that nor take from it.

**Tests.** `ExpiredVerdictsTest`, `SlidingMaximumTest`.

**Cost.** `repmesh/16`: a byte for each seat in a snapshot of credibility, and up to 112 more for one that has risen within the hold. The file `trust` grows likewise. An old one still opens.
The record errs low: weights are rounded down to a 64th, and a seat has 16 steps. So a quorum that is first counted after it has expired is missed if it needs that rounding, or a weight that has fallen and risen again since, or one that would have risen while all were down. Promise 3 wins there.

## Too few remembered the fall (N1-wiped). Fixed in part

Found by the developer of the fix above.

**How it showed.** A node takes the past only from more than *f* peers, since fewer may be slanderers. One honest seat remembered a fall, and the others were wiped or had missed it. They recounted on the present weights, and their notices carried.

**Fix.** Before it tallies, such a node [scores the old confirmations again](n3-a-fall-lost-in-a-crash.md#nobody-had-heard-them-before-a-long-outage-n3-long-fixed-in-part), and adds the weights that it finds to its past. The cost is on that page.

**Test.** `ExpiredVerdictsTest.norThoughOnlyOneHonestSeatRemembersTheFall`.

## Left: N1-old

A rescoring goes back 131 minutes, and brings back [only a part of a fall](da2-a-rescoring-takes-no-debts.md) within them. A debt from outcomes lasts up to 14 hours, so an older fall that too few remember is still lost, here and in [D3-many](d3-heads-not-credibility.md).
`ExpiredVerdictsTest.norIfThatFallWasHoursBefore` shows it. Left to try: read further back, which the tally would wait for, and take debts as well as charges, which [failed once](da2-a-rescoring-takes-no-debts.md).

From reading: a recount's [owed lift](v18-a-true-lift-waits-for-absent-seats.md) must be a quorum of its time, but whether it needed a liar is still judged on the present weights.
So is the support that a node notes for a block that it already holds, to [vouch for it](w6-true-block-refused.md) after a late roster.
