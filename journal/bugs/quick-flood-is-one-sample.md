# quick-flood-is-one-sample

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** 60,001 SYNs within a second gave no verdict.

**Cause.** Equal packets at one instant passed for a collector's multiplied sample.

**Fix.** An IDS's counts are never taken to be multiplied.

**Test.** `IdsQuirksTest.aFloodWithinASecondIsNotOneSample`

**Cost.** None.
