# An attack that outdid older clears took the mark off newer ones

**Found by** a model that wrote none of the code, in a record of real nodes. A `fresh` node listed a new block unmarked, though a newer quorum of clears was 21 s old. That record was not repeated, so the cause is the one that reading gave and a test then showed.

**Cause.** A lift had proven clears that awaited their certificate, and newer ones that awaited absent seats. An attack dated between the two made `FoundLifts` drop the whole lift. Its next alert began it anew, so the block was unmarked for another 4 s.

**Fix.** Only the proof is dropped. It costs nothing.

**Test.** `AccusersOfALiftTest.newerClearsStayMarkedWhenAnAttackOutdoesOnlyTheOlder`.
