# LA3: a key's word that the time went back counts only once. Open

Found by an independent tester of the logs and clocks, on real processes. In this form it came with the fix of [G3-few](g3-a-lift-from-a-time-that-has-come.md).

**How it showed.** Among 8 seats the time went back by 100 s. Five said so, and no log was set back. Later the time went back again, and seven logs were set back for the first time.
One honest clear from ahead, topped up by one liar, then lifted a later block at every node, `fresh`. Before that fix the block stayed.

**Cause.** `SetBackTimes` and `Self.setBackCount` count each key once, at its earliest time. So the set-backs of those five showed nothing new, and the page from ahead seemed to have missed too few.

**Test.** `DecisionsFromAheadTest.norIfTheSameKeysHadSaidSoBefore` is expected to fail.

**Not tried.** To count a key's word and its set-back apart, if they are of different times. Liars would then have two each, so the bound on what they can void would need care.
G3-few's fix stays, since the bug that it mends needs the time to go back only once.
