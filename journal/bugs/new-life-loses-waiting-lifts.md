# new-life-loses-waiting-lifts

**Found by** a model that wrote none of the code, testing the fixes of [waiting-lift-forgotten](waiting-lift-forgotten.md) and [new-life-loses-renewals](new-life-loses-renewals.md).

**How it showed.** Lifts waited for two silent seats of six. A roster shortened the life, and the others restarted in turn. The oldest 8 of 18 blocks stayed, `fresh`, after the two were back.

**Cause.** A lift was saved only once it had waited for a whole life. By the shorter one, a restarted node found its clears too late.

**Fix.** A lift is saved as soon as its answers say `stale`. A running node still goes by its evidence for the first life. The file's format is the same.

**Test.** `RuleChangesTest.aShorterLifeLosesNoLiftThatWaits`

**Cost.** The memory, the writes and the pass over all seats in each review begin after about 4 s, and not after a life. Lifts that are past their life come first in the 4 MiB.
A quorum that is completed in a node's last 4 s is not saved there, so the new life judges it.
