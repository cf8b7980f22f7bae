# V13: a rebuilt founder stayed fresh after it had withdrawn true blocks

**Found by** an independent check on real processes.

**How it showed.** In the black-box check (`old-roster-file`), a mesh of 7 grew to 16. A founder that had lost its disk took the earlier blocks from three liars, by its old roster.
Back in the mesh it turned `fresh`, withdrew 12 of them, and stayed `fresh` without them. Three honest founders held them.

**Cause.** It cannot keep them: three vouchers may be the liars who made them up. But [V8's check](v8-new-seats-fresh-on-their-own-word.md) is made only on the way to `fresh`, when it still held them.

**Fix.** A node that withdraws a row from under old seats, which a member still holds, reads those members again and must be assured anew. Until they are read, they count as holding what it lacks.
That is only for a quorum from over 10 s before the change. A first version had no such limit, and made nodes stale over quorums found as the seats joined.

**Test.** `UninformedSeatsTest#norIsAFounderThatHasHadToWithdrawTheBlock`. The run on real nodes was not repeated.

**Cost.** Such a node says `stale` until it has compared again, and in V8's case for as long as the new seats do. No format changes.

**Left.** It lacks those blocks, as the new seats do. And it can say `fresh` for the seconds before it withdraws, with [the liars' false blocks](l16-steered-in-a-minority.md) too.
