# T2, A3: fresh while a lift was up to 24 s late

**Found by** the outside checks of `237feff`.

**How it showed.** In a slow mesh with seats paused, fresh nodes lifted after 15 to 24 s. At any size, a node that was paused or cut off while a lift waited
gave a fresh answer without it after 14 s.

- Scaled seed 700247 is the same bug. 9 of 19 seats went away just after the clears, the lift waited 11 s, and a restarted node turned fresh on the word of peers that still waited.
- In scaled seed 511 the lift came just over 10 s after a cut had healed, while four seats of eleven could not write.

**Cause.** A lift that waited was asked about only as a node turned fresh, and never lowered the lag that it showed its peers. And the wait was long: a silent seat
counted as spoken for only after a patience and a wave, which slow drafts stretch by 4 s each, even if they had only waited out a cut.

**Fix.** A node is current only up to the oldest thing that it still waits for (`Freshness.tick`, `DecisionEngine.owedSinceMillis`). That lowers the one lag
by which it turns stale, at every answer, and which its peers hear. The wait now ends with [the holders' answers](t1-topped-up-clears.md), and they read a log
that has not answered after 1.5 s and twice the probes' delay. The 7 s of a second lift count from when it may have been owed.

**Tests.** In `HeldBackPromisesTest`: `aNodeThatOwesALiftForTenSecondsIsNotFresh`, `aPauseAndTheWaitOfALiftDoNotAddUp`, `aLiftComesWithinTenSecondsInASlowMeshWithSeatsAway`,
`aNodeThatStartsWhileALiftWaitsIsNotFreshOnItsPeersWord` (700247).
`aLiftComesWithinTenSecondsOfACutThatLeavesSeatsUnableToWrite` is modelled on 511. With 0.2 s more delay it fails without the fix, as with 0.3 and 0.4 s.
With 0.4 s one node, whose disk is full, still lacks the lift 10 s after the heal. That cut left no majority, after which a node has 20 s.

**Cost.** `lag_ms` rises while a lift waits, to about 3 s, or 7 s for a second one. A node that goes by its sample alone can then be stale for a moment, and refuse confirmations.
In a slow mesh holders read logs sooner than they did.

**What is left.** A lift takes three pages in a row when seats are away: the clears, the answers and the holders' answers. Where a page takes over 3 s, that is over 10 s,
at nodes that say `stale`. To lift before the answers is T1.
