# A crash in the upgrade could leave seats without marks (refuted)

**Found by** a model that wrote none of the code, reviewing the logs.

**How it showed.** It was only suspected. Played with 4 later seats of 7, all of which lose power before their first marks are saved, the mesh writes and reads again.

**Cause.** Such seats take their marks for lost.

**Fix.** None was needed: a seat that counts and has its tail learns its marks from a checkpoint.

**Test.** `UpgradedRosterTest.laterSeatsThatLosePowerBeforeTheirFirstMarksAreSavedLearnThemAgain`.

**Cost.** None.
