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

## Nobody had heard them before a long outage (N3-long). Fixed in part

Found by the developer of the fix above.

**How it showed.** Confirmations are heard about a second after they are acknowledged. All nodes crashed in that second and stayed down for 13 minutes. Nobody ever scored them, and the liar's vote blocked a prefix.
A shorter outage did the same, if it took the smears out of the evidence.

**Fix.** A node saves the last minute that it has scored. If it starts with a gap, and no more than 2*f* peers lack no charges, it **rescores** before it tallies. So does one that was out of touch for ten minutes.

- It reads every seat's pages from 12 minutes before that minute, and at most 131 minutes back, since no charge lasts longer: first the confirmations, then the verdicts that they judge, which may be [11 minutes older](da1-the-edge-of-a-rescoring.md) (`Rescoring`).
- A second `Trust` lives through that time again (`OldConfirmations`). It is the same rule, so liars alone can charge nobody. No confirmer has more say in it than it has now.
- The node takes the higher of each seat's charges, and the weights that seats rose from. It takes no debts from outcomes, so [only a part of a fall comes back](da2-a-rescoring-takes-no-debts.md).

It stops as soon as enough peers can speak for that time. A single restart, a wipe or a rolling upgrade in a running mesh reads nothing.

**Tests.** `CrashAfterAFallTest`: `soIsOne*`, `andWithOneSeatWiped*` and `andIfAllCrashAgain*`. Two more show that blocks still come.

**Cost.** After an outage of all of over 25 s, the tally waits for two more readings of about 12 minutes of pages. Holders that keep silent can add 4 s to each, and 3 s more for each half hour that is read, for every 32 logs that have ended.
This was not measured in a busy mesh, where it should take about twice as long as a recount. Meanwhile a node says `syncing`, and after 10 s `stale`. It lifts nothing, and blocks only what needs none of *f* seats: about 41%.
It holds up to 131,072 confirmations and 2 million verdicts, about 100 MiB. The file `trust` has one more number, and an old one still opens. The wire is the same.

## Left: N3-large

Above 300 seats nothing is rescored, so N3-long, [N1-wiped](n1-expired-verdicts-gained-weight.md) and [D3-many](d3-heads-not-credibility.md) are still there.
The code would run, but reading such a mesh's pages takes [up to an hour](r6-what-a-recount-costs.md), and the tally would wait for it after every outage of all. That was judged worse, and not measured.
`CrashAfterAFallTest.andInAMeshThatHoldsVerdictsBack` shows it. Left to try: have holders serve only confirmations, and the verdicts on their prefixes.

From reading: at any size, a rescoring goes on without the pages that no holder in reach serves in time. And liars who have filled its memory with verdicts push the oldest prefixes out.
