# force-ends-a-waiting-seats-log

**Found by.** A model that wrote none of the code, testing forced rosters on real processes.

**Seen.** A seat that did not count yet was lost, with 4 acknowledged entries. After the forced roster every node read 200 with 1. A holder's folder and a second force brought nothing back.

**Cause.** A key was given up only if its seat counted in the old term. A waiting seat's log got an ordinary row, and a retired key's log ends with its row.

**Fix.** A forced roster gives up every retired key that the old term had not retired. That includes keys of rosters that the survivors have missed.

**Cost.** The log of such a key has no known end, even if the key never ran.

**Test.** `ClosingCoversTest.aLostSeatThatDidNotCountYetIsGivenUpLikeAnyOther`.

**Left: force-shortens-absent-guest.** A guest of a surviving seat keeps its key, so its row is an ordinary one. Seen once: while the guest was down its log read 200 with 1 of 4 entries, and with all 4 once it was back. It has [since been fixed](force-shortens-absent-guest.md).
