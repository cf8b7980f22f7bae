# I1: a guest that few saw start acknowledged entry 1 twice. Fixed in part

**How it showed.** Of five seats, two were down when a guest first started and had entry 1 acknowledged. One holder was wiped, the other two went down, and the first two came back.
The guest's machine was put back to before its first start, and acknowledged another entry 1. Nobody lied. Found by an independent tester of the logs, on real processes.

**Cause.** [K1-snapshot's fix](bug-k1-second-entry-one.md) counts every answer for a key whose earlier claim nobody shows. But two quorums of a guest, 3 of 5, can share just one seat, and that was the wiped one.

**Fix.** Such a guest does not count the seat that lost its disk last, while any seat is silent (`Recovery.mayHaveLostAPage`).

**Test.** `LastSealTest.norIfTheOnlySeatInReachThatSawItStartIsWiped`.

**Cost.** If a seat has ever lost its disk, a new guest can need one more answer: 4 of 5. It goes on once a silent seat is back, or an operator vouches for its disk.

## Left (I1-two)

Two wiped seats can still hide the claim (`LastSealTest.norIfTwoSuchSeatsAreWiped`, expected to fail). By arithmetic they can hide a seat's too.
To count no lost disk at all would hold up new keys for losses of long ago, which `aDiskThatWasLostBeforeANodeStoppedDoesNotHoldItUp` forbids.
Left to try: a date in the invitation, so that exactly the losses since then are left out. For a seat the roster has a date, unless it is a founder.
