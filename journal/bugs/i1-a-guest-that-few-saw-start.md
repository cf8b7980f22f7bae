# I1: a guest that few saw start acknowledged entry 1 twice

**How it showed.** Of five seats, two were down when a guest first started and had entry 1 acknowledged. One holder was wiped, the other two went down, and the first two came back.
The guest's machine was put back to before its first start, and acknowledged another entry 1. Nobody lied. Found by an independent tester of the logs, on real processes.

**Cause.** [K1-snapshot's fix](k1-second-entry-one.md) counts every answer for a key whose earlier claim nobody shows. But two quorums of a guest, 3 of 5, can share just one seat, and that was the wiped one.

**Fix.** Such a guest does not count the seat that lost its disk last, while any seat is silent (`Recovery.mayHaveLostAPage`).

**Test.** `LastSealTest.norIfTheOnlySeatInReachThatSawItStartIsWiped`.

**Cost.** If a seat has ever lost its disk, a new guest can need one more answer: 4 of 5. It goes on once a silent seat is back, or an operator vouches for its disk.

## Two wiped seats (I1-two)

**How it showed.** Two wiped seats still hid the claim. To count no lost disk at all would hold up new keys for losses of long ago.

**Fix.** Before its first receipt for a log, a seat notes that draft beside its key ([`ReceiptNotes`](i3-one-dead-and-one-wiped.md#meshes-of-up-to-7)), in a mesh of any size. After a wipe it says that it has lost a draft, and is left out of the second count.
That serves seats as well as guests, and needs no date in the invitation. A seat that comes back with its key alone says so to every guest, and to every seat once it has heard of its own log.

**Tests.** `LastSealTest.norIfTwoSuchSeatsAreWiped`, and the two after it.

**Cost.** The first page of a log waits for one more sync at each holder. A seat without the record of its last seal does not count for a new key while any seat is silent.
Disks that were lost before there were notes are covered by the first fix alone. Where most who answer are wiped, [K1-snapshot](k1-second-entry-one.md) remains.
