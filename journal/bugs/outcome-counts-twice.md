# outcome-counts-twice

**Found by** a model that wrote none of the code, testing the policy on real nodes.

**How it showed.** A desk gave 12 outcomes, and then gave them again for a longer time. A seat that had repeated its verdicts owed 36 errors.

**Cause.** Overlapping outcomes are cut into parts, and each part counted the seat.

**Fix.** A verdict does not count if one outcome, as it was given, covers both it and an earlier one that counts. A report counts each seat once too.
Joining outcomes that overlap was rejected: daily outcomes that overlap by a minute would count a month of smears as one.

**Test.** `HonestSeatsTest.anOutcomeThatIsGivenAgainForALongerTimeCostsNoMoreThanTheLongerAlone`, and `LateScoresTest` against a reference.

**Cost.** An outcome that ends inside an older one has that one searched again.
