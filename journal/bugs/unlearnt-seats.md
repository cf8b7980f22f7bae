# unlearnt-seats: new seats held up a retirement while others were away

**Found by** the simulator, seed 101528 at 6 seats.

**How it showed.** Of 7 seats 5 ran, and two of those were new. A roster that retired a liar did not take effect until the others returned.

**Cause.** A seat was ready for no roster until it had learnt its marks, and too few were left to teach it.

**Fix.** That wait keeps a roster from counting on a seat that cannot endorse. For a seat that counts already it gains nothing, so that one is ready. It still endorses no page, and bears out no end, before it has learnt the log.

**Test.** `NewMembersTest.seatsThatCountAndHaveNotLearntTheirMarksHoldUpNoRetirement`.

**Cost.** None.
