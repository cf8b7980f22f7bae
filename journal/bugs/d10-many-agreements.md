# D10: over 174 agreements at once did not finish at 3,000 seats

**Found by** the outside checks of `237feff`.

**Cause.** A node held 2^19 / *N* topics of each seat, and dropped the rest before they were counted. A seat then sent its own again.

**Fix.** It holds at least 2,048. A seat sends no more than that in 10 s, so no notice is pushed out within the time of an agreement, and sends in the order of the prefixes, so all seats work on the same ones.
Counting each notice as it comes would not help: a topic needs 1,199 seats' notices in the table at once.

**Tests.** `ManyAgreementsTest`.

**Cost.** By arithmetic, at 3,000 seats: about 250 MB more if all liars fill their share, and as much with 2,048 agreements in 11 minutes.

## Beyond 2,048 the rest waited 10 s

**Cause.** Each notice kept its place for 10 s, though its agreement was over in one or two.

**Fix.** A place is free once the seat has seen that quorum carried. Others drop a seat's oldest notice first, so one that is still open is said again before it would go, provided that half the places are free. A few agreements that never end thus hold up no others.
Also, a mesh of under 1,024 seats holds more of each seat: 2^21 / *N*.

**Tests.** `quorumsThatAreCarriedMakeRoomForTheNext` (5,000 quorums, at one engine of 1,024 seats) and `aNoticeThatIsNotCarriedIsSaidAgain...` show the first.
`aSeatBacks2500Quorums...` has 300 seats and no peer that answers, so it passes by the larger share alone.

**Cost.** At most one repeat for each new notice. Under 256 seats liars can fill four times as much memory with notices, by arithmetic about 100 MB. A node that is a round trip behind with many logs may drop notices uncounted, and takes those blocks by the lane.

**Limits.** At 3,000 seats the mesh carries 2,048 agreements in each round trip of pages, and no more than a seat's allowance. If over half of those in hand never end, the rest still wait up to 10 s. No mesh was run with that many.

## What is left. Open

`ManyAgreementsTest.agreementsThatNeverEndHoldUpNoOthers` shows that limit, marked as expected to fail. At one engine of 1,024 seats, the first 1,100 of 2,500 agreements get too few notices. After 10 s only 948 of the other 1,400 have blocked. No fix was tried.
