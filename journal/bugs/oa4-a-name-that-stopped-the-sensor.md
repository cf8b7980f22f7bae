# OA4: a neighbour's name stopped the sensor

**Found by** an independent tester of the operator's tools and the connectors, on real processes.

**How it showed.** With no UTF-8 locale, and `zürich.log.2.gz` beside the log, every run after a rotation exited with 1.

**Cause.** `RotatedFiles` made a path from the name less its ending, which that locale cannot spell.

**Fix.** It compares the names as text.

**Test.** `TailTest.aNeighbourWhoseNameTheLocaleCannotSpellStopsNothing`.
