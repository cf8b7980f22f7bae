# last-witness-punished

**Found by** a model that wrote none of the code, testing the fix of [first-witness-punished](first-witness-punished.md).

**How it showed.** The last of three seats to see a confirmed attack fell to 0.04 when a quorum confirmed benign a day later.

**Cause.** The start of a quorum's stretch could fall between the accusers, as its end had.

**Fix.** The 10 minutes before a benign quorum's stretch are searched too. Seats that were wrong there, or in a part that another outcome has taken, count toward the excuse.

**Test.** `HonestSeatsTest.norDoesTheLastWitnessADayLater`

**Cost.** One more outcome to follow for each benign quorum. If the mesh grows in between, the accusers may no longer be over f, and then still pay.
