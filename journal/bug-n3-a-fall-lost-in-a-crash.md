# N3: a crash of all undid a liar's fall

Found by an independent tester of the core, on real processes.

**How it showed.** 60 confirmations, none with a quorum, sank a liar to 0.08. All nodes were killed a second later. After the start it weighed 1 for good, and its vote blocked a prefix, at nodes that said `fresh`.

**Cause.** A replay added nothing to the charges, since the peers' were taken to include it. But charges were saved only every 5 s, so no peer had them.

**Fix.**

- A snapshot says whether its charges may lack confirmations: from a start or a break until the node has heard the old ones again. A replay is discounted only if more than 2*f* peers lack none. Otherwise it charges, and the node does not tally until it is through.
- A running node compares charges only with peers that lack none, so those that start later cannot undo it.
- Credibility is saved at once when weights have fallen by half a point in all. After an outage of over 11 minutes nothing is replayed.

**Tests.** `CrashAfterAFallTest`.

**Cost.** `repmesh/16`: a byte in a snapshot. After a restart of most nodes, the tally waits for the replay of at most 131,072 confirmations: not at all in a small mesh, and by arithmetic some seconds at 3,000 seats.
While weights fall fast, credibility is saved with each table, so up to twice a second.

## Left: N3-long

Confirmations are heard about a second after they are acknowledged. If all nodes crash in that second and stay down for over 11 minutes, nobody ever scores them, and the liar keeps the weight that it had.
Nothing was tried. It would take hearing confirmations in a recount.
`CrashAfterAFallTest.soIsOneThatNobodyHadHeardBeforeALongOutage` shows it.
