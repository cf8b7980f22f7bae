# I3: one dead seat and one lost disk stop the others from writing. Fixed in part

**How it showed.** All of seven seats went down. One stayed dead, and one came back with an empty data folder. The five intact nodes said `fresh`, and answered posts with 503 until the dead seat was started.
With no outage, two nodes that were wiped while a third was dead did not write either, and `recover` was refused for them. Found by an independent tester of the logs, on real processes.

The simulator found it too, in seed 57 of 11 nodes. Two liars gave no answer that counted, one disk was lost, and a node that then started never wrote again.

**Cause.** [K1-snapshot's fix](k1-second-entry-one.md) left lost disks out of a count that already allows for *f* liars. That count has room for about *f* silent seats and no more, so liars could stop a log for good by saying nothing.

**Fix.** The count of all answers allows for liars, as ever. The second count, without the lost disks, allows for none (`RecoveryQuorum.Doubt`).

**Tests.** `LostDiskAndSilenceTest`, and `LastSealTest.sevenSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped`.

**Cost.** A part of K1-snapshot is open again. A page is sealed on four disks of seven. Those can be the author's, a dead seat's, a wiped one's and one liar's. If the author's machine is then put back whole, it sees just what it sees
after a plain restart with one silent liar and one lost disk. No rule both writes in the one and waits in the other. It now writes, as it did before K1-snapshot's fix, and so acknowledges an entry number twice after the snapshot.
`LastSealTest.butTheSameAnswersCanHideAnEntry` and `LostDiskAndSilenceTest.andIfOneOfThemLiesInstead` passed with the wait, and are now expected to fail.

## Meshes of up to 7

**How it showed.** A node still waited where the silent and the wiped seats alone may be all who held a page: one of each in a mesh of 4 or 5, three together in one of 6 or 7.

**Cause.** A wiped seat could say when it had lost its disk, but not what was on it.

**Fix.** Up to 7 seats, a holder notes the highest draft and claim of each author beside its key, after the sync of its disk and before it answers (`ReceiptNotes`).
After a loss it names that draft. It counts in full if the author has found that draft, a higher one or that sealed page: its answer would then have changed nothing.
Its notes count only once a start's quorum has borne out its last seal, since a backup of that folder has both. Notes that were lost, or begun after the loss, leave the rule as it was.

**Tests.** `LostDiskAndSilenceTest.fiveSeatsWrite...` and `soDoFour`; `LastSealTest.itNeedsNeitherIfThatHolderHasItsNotes` and the two after it. The tests of snapshots are unchanged, and the [model](../../docs/testing.md#the-model) has the rule.
`LastSealTest.ifThatHolderWasWiped...` asked for the very wait, so its holder now loses its notes too.

**Cost.** Up to 7 seats, each receipt for a draft waits for a second `fdatasync`, of one sector, or for three syncs above some 22 authors. A node that cannot write `last-seal/ID.held` gives no receipts, or above 7 seats none for a log that is new to it. Two more fields in `Tail` (`repmesh/17`).

The notes also open one more case of K1-snapshot (LA4, found by an independent tester of the logs and clocks, on real processes). A wiped holder's `last-seal/` is from a backup as old as the author's snapshot,
and nobody in reach knows a later page of either. The old notes then look current, and the author acknowledges an entry number twice, where it used to wait. `LastSealTest.norIfThatBackupIsAsOldAsTheSnapshot` is expected to fail.
No fix was tried: the answers are those of a plain restart with one seat dead and one wiped, in which the notes are there to let it write.

## Left

The wait remains if the wiped seat has lost its notes too (`LostDiskAndSilenceTest.andFiveIf...`, expected to fail), or held a draft that nobody in reach has. No rule mends that while 3 of 5 seats can acknowledge:

1. All five stop at time t. Seat 1 loses its data and its notes, and seat 4 stays dead.
2. Only seats 2 and 3 stop at t. Seat 0 has an entry acknowledged by seats 1 and 4. Then it is put back to t, and seats 1 and 4 fare as in the first run. Seat 1 has sealed no page of its own meanwhile.

The four that start have the same bytes in both, so seat 0 waits in the first or gives out a number twice in the second. With notes, let the draft in the first run have reached seat 1 alone.

The wait also remains from 8 seats up, where it takes four or more dead and wiped seats. The same notes would mend that, at a sync more for each draft. That was not measured there.

**What to do.** Start or retire the dead seat, which `repmesh status` names. Or run `repmesh recover` at each node whose disk you know to be current.
