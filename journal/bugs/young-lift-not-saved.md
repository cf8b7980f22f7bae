# young-lift-not-saved

**Found by** a model that read the code.

**How it showed.** Clears 100 s apart became a quorum a second before all stopped. After a start with a life of 60 s the block stayed, unmarked.

**Cause.** A lift was saved only once it had waited for 4 s.

**Fix.** It is saved from its first review.

**Test.** `RuleChangesTest.norOneThatWasFoundJustBeforeAllStopped`. `aHigherThresholdLosesNoRenewalThatWaits` refutes a like suspicion about renewals.

**Cost.** Each lift of a block is copied once. A power cut can still take the last 2 s, which matters only with a shorter life.
