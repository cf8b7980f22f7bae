# I3: one dead seat and one lost disk stop the others from writing. Fixed in part

**How it showed.** All of seven seats went down. One stayed dead, and one came back with an empty data folder. The five intact nodes said `fresh`, and answered posts with 503 until the dead seat was started.
With no outage, two nodes that were wiped while a third was dead did not write either, and `recover` was refused for them. Found by an independent tester of the logs, on real processes.

The simulator found it too, in seed 57 of 11 nodes. Two liars gave no answer that counted, one disk was lost, and a node that then started never wrote again.

**Cause.** [K1-snapshot's fix](bug-k1-second-entry-one.md) left lost disks out of a count that already allows for *f* liars. That count has room for about *f* silent seats and no more, so liars could stop a log for good by saying nothing.

**Fix.** The count of all answers allows for liars, as ever. The second count, without the lost disks, allows for none (`RecoveryQuorum.Doubt`).

**Tests.** `LostDiskAndSilenceTest`, and `LastSealTest.sevenSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped`.

**Cost.** A part of K1-snapshot is open again. A page is sealed on four disks of seven. Those can be the author's, a dead seat's, a wiped one's and one liar's. If the author's machine is then put back whole, it sees just what it sees
after a plain restart with one silent liar and one lost disk. No rule both writes in the one and waits in the other. It now writes, as it did before K1-snapshot's fix, and so acknowledges an entry number twice after the snapshot.
`LastSealTest.butTheSameAnswersCanHideAnEntry` and `LostDiskAndSilenceTest.andIfOneOfThemLiesInstead` passed with the wait, and are now expected to fail.

**Left.** A node still waits where the silent and the wiped seats alone may be all who held a page: one of each in a mesh of 4 or 5, three together in one of 6 or 7. There the fork would take no liar.
`LostDiskAndSilenceTest.fiveSeatsWrite...` is expected to fail.

**What to do.** Start or retire the dead seat, which `repmesh status` names. Or run `repmesh recover` at each node whose disk you know to be current.
