# I3: one dead seat and one lost disk stop the others from writing. Open

**How it showed.** All of seven seats went down. One stayed dead, and one came back with an empty data folder. The five intact nodes said `fresh`, and answered posts with 503 until the dead seat was started.
With no outage, two nodes that were wiped while a third was dead did not write either, and `recover` was refused for them. Found by an independent tester of the logs, on real processes.

**Cause.** It is the cost of [K1-snapshot's fix](bug-k1-second-entry-one.md). A node of seven needs five answers from others, and while a seat is silent, one that has lost its disk does not count. That leaves four.

**Why it is left.** A page is sealed on four disks of seven. Those can be the author's, the dead seat's, the wiped one's and one liar's. If the author's machine is then put back whole, it sees just what it sees here.
So a rule that writes here acknowledges an entry number twice there. No fix was built. One could let the lost disk take the liar's place in the count, but that buys time with entries.
At five seats the same takes no liar. This argument is for the outage; nothing was tried for the two wiped nodes.

**What to do.** Start or retire the dead seat, which `repmesh status` names. Or run `repmesh recover` at each node whose disk you know to be current.

**Tests.** `LastSealTest.sevenSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped` is expected to fail. `butTheSameAnswersCanHideAnEntry` is the other run, in which the wait saves the entry.
