# replaced-holder-backs-forgery: a holder's new key gave a forgery its majority

**Found by** a model that wrote none of the code, testing the fixes of logs.

**How it showed.** A thief had split a log three to three. One holder of the true page got a new key, and plain reads then gave the forgery, unmarked.

**Cause.** The new key followed whichever branch it met, and its mark counted in place of the old key's.

**Fix.** A seat that has not learnt a log counts neither for a page nor against it. It learns a forked log only if no other seat is off its line, and its mark there begins with its own disk.

**Test.** `StolenKeyTest.aHoldersNewKeyNeitherBacksTheForgeryNorDeniesThePage`.

**Cost.** Liars can keep new keys from bearing out the end of a forked log. A new key that meets only the misled seats, before the fork is proved, still counts as one of the f faults.

**Fixed since** by [sealing and handing over](../seal-and-handover.md) each roster. A new key counts only from the closing on: `ThiefAcrossRostersTest.newKeysThatMeetOnlyMisledSeatsBackNoForgery`.
