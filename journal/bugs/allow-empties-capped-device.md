# allow-empties-capped-device

**Found by** a model that wrote none of the code, reading the enforcers.

**How it showed.** Allowing one host freed all blocks that were weaker than the one around it.

**Cause.** The cap stopped at the first prefix that did not fit.

**Fix.** It passes that one over.

**Test.** `SelectionTest.aBlockWhosePiecesDoNotFitEvictsNothing`, `itsDifferencesAddUpToWhatSortingEverythingGives`

**Cost.** None.
