# TW2: a late roster that replaced a seat made a quorum of expired verdicts

Found by an independent tester of the weights, on real processes.

**How it showed.** One of six seats and a waiting one voted: 1 of 6, or 1.3 of 7. The verdicts expired. A roster then let the waiting seat count from just before that, and retired another. Every node blocked one prefix and lifted another, `fresh`.

**Cause.** [N4's fix](bug-n1-expired-verdicts-gained-weight.md) counted the new seat from its date, but took the bar from the largest roster that the node had seen. That made 1.3 of 6.

**Fix.** A seat that joins raises each count of seats that `PastWeights` remembers from after its date. That is done as the roster is admitted: at the next note of the weights it was too late for three nodes of four.

**Test.** `ExpiredVerdictsTest.norFromALateRosterThatReplacesASeat`, with one roster and with two.

**Cost.** The bar is then a seat too high for verdicts that expired before that date, so a narrow quorum that is first counted after its expiry may be missed.

From reading, and not tested: a node that starts and gets such a roster before it has first noted the weights has the higher count only from its peers.
