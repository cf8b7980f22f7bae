# Liars chose which outcomes count

**Found by** a model that wrote none of the code, testing captured seats on real nodes.

**How it showed.** Eight honest seats of 11 confirmed each of a seat's 2,000 verdicts once, and found 60 wrong. Two liars repeated only those 60. The seat fell from 1 to 0.04. With two seats sunk so, the liars kept full weight through 200 proved lies.

**Cause.** f liars make a quorum of any one honest confirmation. The ledger of quorums then saw the errors, and none of the right verdicts that single seats had confirmed. Such a quorum also judged the day before.
The single confirmers' rule had the same hole. If liars slander enough to be the f that are left out, one desk's errors count, while its right findings are left out as a friend's.

**Fix.** [The design](../echoed-confirmations.md) has the three rules, the bound that is left, and what they cost.

**Tests.** `EchoTest` asserts the bound over seeded strategies, and plays both attacks. So does `arena --study echo`. `CaughtLiarsTest.theLiarMakesNoLateErrorsOfOneHonestSeatsConfirmations` has the late case.
