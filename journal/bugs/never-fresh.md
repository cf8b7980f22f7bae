# never-fresh

**Found by** a model that wrote none of the code, [reviewing the last rules](../review-of-the-last-rules.md#open).

**How it showed.** Restarted or wiped nodes, too few to be `fresh`, ended a block that they had shown when a needed accuser was retired.

**Cause.** A node guessed from a saved time whether it had forgotten debts. One with no certificate yet took itself for wiped, and stood by nothing.

**Fix.** Whether a seat has forgotten is [recorded beside its key](wiped-majority.md). A founder's new key has not, nor has a node that lost only its data folder. One that has lost both folders still stands by no uncertified block, since that may rest on sunk liars.

**Test.** `RosterChangesTest.evenBeforeTheMeshsFirstCertificate`, `soDoesOneOfABareMajorityThatHasLostItsDataFolders`

**Cost.** None of its own.
