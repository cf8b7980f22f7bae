# unsynced-vote-forgotten

**Found by** the model that fixed [full-disk-vote-forgotten](full-disk-vote-forgotten.md), as what was left of it.

**How it showed.** A seat helped to certify a block and lost power. It then met only seats that had been away, and made them `fresh` without the block.

**Cause.** Nothing of its vote was on its disk.

**Fix.** [A seat syncs before it vouches, and recalls its votes](../durable-votes.md).

**Test.** `SavedHistoryTest.aSeatThatLosesPowerBeforeItsVoteIsSyncedMakesNobodyFreshWithoutTheBlock`

**Cost.** One sync before each vote.
