# new-life-loses-renewals

**Found by** a model that wrote none of the code, testing the fix of [new-hold-shortens-renewals](new-hold-shortens-renewals.md).

**How it showed.** A roster shortened the life, and the nodes restarted in turn. Thousands of blocks lost the renewals that had been shown.

**Cause.** A restarted node tallied them again by the new life, under which they were no quorum, or too late.

**Fix.** They are in [the node's record](last-renewal-lost.md). A recorded renewal now has a life from when it was found, and not from its oldest verdict.

**Test.** `RuleChangesTest.aShorterLifeLosesNoRenewalThatWaits`

**Cost.** None of its own.
