# retirement-ignores-keepers: a roster could retire a log's only running holders

**Found by** a model that wrote none of the code, reading the fixes of logs.

**How it showed.** In a test at 70 seats, a log's author and witnesses were down. A roster that retired all its keepers was taken.

**Cause.** The check counted only witnesses.

**Fix.** It counts all holders.

**Test.** `MostWitnessesLieTest.whileAllAreSilentTheKeepersAreNotRetired`.

**Cost.** None.
