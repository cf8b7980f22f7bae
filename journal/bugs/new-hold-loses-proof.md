# new-hold-loses-proof: after a new hold, an older block had no accusers

**Found by** a model that wrote none of the code, testing the fixes of blocks.

**How it showed.** A roster doubled the hold. A block from before stayed, but `why` named nobody, and its proof failed.

**Cause.** `why` worked out the quorum's time from the block's end and the node's present rules.

**Fix.** It takes that time from the block's certificate. The history does not record it, nor does anything record the life of that time: old-rules-unexplained was left open.

**Test.** `FormerRulesTest.aBlockFromBeforeANewHoldIsStillExplained`.

**Cost.** None.

## old-rules-unexplained

**Fix.** A node keeps beside its key the last eight rules under which it has run. If the present ones show no quorum, `why` tries those that can have made the block, and states the ones that do.

Working the life out from the verdicts would need no record. But once weights have fallen, accusers that were never alive together would pass for a quorum.

**Test.** `FormerRulesTest`, which now has the test above too.

**Cost.** One more search for each of those rules. A node knows only rules under which it has run this version. To verify such a proof takes the roster of that time.
