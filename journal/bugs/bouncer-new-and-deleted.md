# bouncer-new-and-deleted

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A ban that became a limit was in both lists of one answer.

**Cause.** The answer joined two logs. Many bouncers delete by value, so a repeat of the lift would delete the limit.

**Fix.** The limit waits while the lift must be told, and the lift then gets no optional repeats. Leaving out the lift would have kept the ban at bouncers that delete by type.

**Test.** `BouncerRoutesTest.aBanThatBecomesALimitIsNotInBothLists`, `theLimitComesOnceTheEndOfTheBanHasBeenTold`

**Cost.** Such a limit comes 25 to 125 s late. A reminder of the lift can delete it until its next renewal, within a minute.
