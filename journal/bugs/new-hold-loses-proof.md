# new-hold-loses-proof: after a new hold, an older block had no accusers

**Found by** a model that wrote none of the code, testing the fixes of blocks.

**How it showed.** A roster doubled the hold. A block from before stayed, but `why` named nobody, and its proof failed.

**Cause.** `why` worked out the quorum's time from the block's end and the node's present rules.

**Fix.** It takes that time from the block's certificate. The history does not record it, nor does anything record the life of that time: old-rules-unexplained stays open.

**Test.** `InquiriesTest.aBlockFromBeforeANewHoldIsStillExplained`.

**Cost.** None.
