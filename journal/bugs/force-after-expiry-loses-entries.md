# force-after-expiry-loses-entries

**Found by.** A model that wrote none of the code, testing the operator's procedures on real processes.

**Seen.** Entries had expired, four of seven seats were lost, and the roster was forced. 9 of 12 acknowledged entries were a 503 at every node, though all three survivors had them.

**Cause.** A new key's marks [stayed at 0](force-after-expiry-never-ends.md), and it proposed closed rows with those heads. After 10 s the survivors consented to any closed row.

**Fix.** That exception is gone: a seat consents only to a row that covers its mark. A given-up key's row lists what any one survivor states, and the next term endorses it when it is shown. The tests found three more ways in which time decided:

- At 10 s an earlier proposal, to which a survivor had objected, became complete. Only a later one can now do without a consent.
- A closing was complete 1 s after its proposal, before a seat that had just started could answer. For 10 s it now needs every seat.
- The search for a page asked only the log's holders, which a survivor need not be. It now asks all.

**Cost.** A forced roster takes 10 s, not 3, if one of its seats is down. A liar with a given-up key can have a forged page listed, as it could show one before. A survivor that is silent for the whole 10 s is left out until the roster is [forced again](forced-roster-unreadable.md).

**Test.** `ClosingCoversTest.aForcedRosterKeepsWhatSurvivorsShowOnlyAfterItsClosing` and `andWhatFollowsArchivedOnes`.

**Left.** Seed 6 among 6 founders grew to 16 seats, archived a log, and lost all but one honest seat and a liar. The liar withheld the final head, so the new keys could not cross the archived pages, and two entries stayed `disputed`. To take one survivor's signed page as the head would let a liar with a stolen key replace the log's past. `ClosingScript` therefore leaves over f honest survivors when it has both liars and missing pages.
