# force-with-a-lagging-survivor

**Found by.** A model that wrote none of the code, testing forced rosters on real processes.

**Seen.** Four of seven seats were lost, and one survivor had been down while entries expired. The forced roster never took effect, though all seven ran.

**Cause.** New keys cross expired pages by a final head that two seats besides the author vouch for. A survivor's own log had one such seat.

**Fix.** Under a forced roster, an author that survives vouches like any seat. It still takes over f seats, and at least two.

**Cost.** A stolen key of a survivor counts as one of the f liars here, with no margin.

**Test.** `ClosingCoversTest.aSurvivorThatMissedArchivedPagesHoldsNoForcedRosterUp`.

**Left: force-overrules-lone-survivor.** The fix's tests found it. With two survivors of seven, of which one lags, the other's final head has one voucher. After 10 s the closing does without its consent, and has its log at the lagging seat's head. The others then read 200 with 1 of 8 entries, and it takes no posts. To force again does not help. `aLoneSurvivorsLogDoesNotEndWhereALaggingOneLeftIt` shows it. A new key for the lagging survivor, in the same roster, avoids it. The read has [since become a 503](force-shortens-absent-guest.md).

**Not taken.**

- To take one survivor's final head against another's silence about it. A liar could replace its log's past.
- To list what the author states, so that the read is a 503. It brings no entry back, and an author that tells each seat another page would hold the roster up. It was not tried.
