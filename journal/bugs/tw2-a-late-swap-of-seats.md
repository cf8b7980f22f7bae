# TW2: a late roster that replaced a seat made a quorum of expired verdicts

Found by an independent tester of the weights, on real processes.

**How it showed.** One of six seats and a waiting one voted: 1 of 6, or 1.3 of 7. The verdicts expired. A roster then let the waiting seat count from just before that, and retired another. Every node blocked one prefix and lifted another, `fresh`.

**Cause.** [N4's fix](n1-expired-verdicts-gained-weight.md) counted the new seat from its date, but took the bar from the largest roster that the node had seen. That made 1.3 of 6.

**Fix.** A seat that joins raises each count of seats that `PastWeights` remembers from after its date. That is done as the roster is admitted: at the next note of the weights it was too late for three nodes of four.

**Test.** `ExpiredVerdictsTest.norFromALateRosterThatReplacesASeat`, with one roster and with two.

**Cost.** The bar is then a seat too high for verdicts that expired before that date, so a narrow quorum that is first counted after its expiry may be missed.

## Across a start (CA1, OA3)

Found by independent testers of the core and of operations, on real processes.

**How it showed.** The same, if all nodes got the roster as they started. Or with no late date at all: while all were down, one seat's date passed, the verdicts expired, and another seat was retired.

**Cause.** A node saved how many seats had counted, but not which. So after a start it could not tell that one had joined.

**Fix.** It saves which, and takes them from its decisions if an earlier version saved the weights.

**Tests.** `ExpiredVerdictsTest.norIfAllGetThatRosterAsTheyStart` and `norIfASeatJoinsAndOneIsRetiredWhileAllAreDown` fail without it.

**Cost.** A bit for each seat at the end of `trust`, which an earlier version passes over.
