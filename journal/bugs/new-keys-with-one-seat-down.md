# New keys left the mesh stale while one seat was down

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** 3 of 7 seats got new keys and kept both folders. All six running nodes stayed `stale` until the seventh was back.

**Cause.** Since [snapshot-hides-policy](snapshot-hides-policy.md), every new key counted as having lost its policy.

**Fix.** A running key that learns of its retirement notes that in its data folder's copy of the policy. It acknowledges nothing after that, so any snapshot with that note is whole, and the next key is intact.

**Test.** `KeyReplacementTest.newKeysForRunningSeatsWaitForNoSeatThatIsDown`, and its case.

**Cost.** None. A seat that was off at its rotation still looks like a snapshot.
