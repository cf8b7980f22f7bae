# Review: recounts, and times that go back

*Status: deleted design. Subject: testing.*

By someone who wrote none of it. All runs are simulated, at 16 seats or fewer, unless they say otherwise.

## What broke

| id | what | state |
|---|---|---|
| [R1](bugs/r1-a-recount-without-end.md) | One liar kept all nodes stale for good | fixed |
| [R2](bugs/r1-a-recount-without-end.md) | Busy holders were taken to lack their pages | fixed |
| [R3](bugs/r3-counted-without-counting.md) | A node claimed a count that it had not made | fixed |
| [R4](bugs/r4-pages-that-liars-hid.md) | Liars who are the only holders in reach pick the pages, and so lift a block | fixed |
| [R5](bugs/r5-decisions-from-ahead.md) | A block from a year ahead came back | fixed |
| [R6](bugs/r6-what-a-recount-costs.md) | The cost at 3,000 seats | open above 300 seats |

## What held

- Restarts of all 3, 5 and 16 seats after 30 minutes, 5 hours and 90 days: fresh within 10 s, with the block while it was held.
- An upgrade in place from `7c3ba752`, on 5 real nodes that were stopped for 30 s: one recount each, and fresh with the block after 13 s.
- A first start, and a second, with three liars who attest a made-up block.
- A node that is wiped before or during a recount, among liars who claim to have counted all or nothing.
- A recount on links that are 550 ms slower.
- New seats while the only honest holders are paused for 20 s (V8): none said `fresh`.
- By reading: a page's body and news are tied to its seal, so no holder can forge a vote. Liars alone reach no bar of a recount, nor of its notices.
- By reading: a set-back gives a liar a vote or a notice that only some nodes have, which it could have had by a fork. No split was found.
- By reading only: L18, Y4, Y5, and the lane's room in a flood.

## Suspicions and lesser things

- A recount cannot cross a page that all holders have lost. The mesh turns `fresh` without the quorums after it (run; the loss itself is beyond the promises).
- One honest node's count and the liars' word close every gap, and end every other recount (run). So the mesh is as well informed as its quickest node.
- One honest node's notice and the liars' carry a find. Liars can show that node alone their back-dated votes, which nobody scores, and which `why` cannot show.
- Above 16 seats a change of roster changes a log's witnesses. A recount asks only the new ones.

## Changed tests

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The referee loses `lackHolders` and `bridgeEnded`; liars may stay in a long outage | Yes, they excused Y1 to Y3 | Stricter |
| `Reach.wasJustBridged` | - | It excuses only a node that says `stale`, for 10 s, which no promise forbids. It is narrower than what it replaces |
| `MeshNode.keepsUp` is false during a recount | - | `HoldCheck` also reads it, and so spares such a node. But `FreshnessCheck` fails a connected node that does not keep up in time, so that is bounded |
| `RosterInForceTest.seatsThatStartLate*` | Yes, it demanded `fresh` without a due block | Yes. Both cases are all or none, so equal counts mean the same nodes |
| `TimeServiceTest.aSeatWhoseStamps*SaysThatItCannotWrite`, 75 s for a year | Yes, it contradicted the test of S3b on the same set-up | Yes. The assertions are the same, and the year is kept in that test, with more |

The simulator's liars neither slow a recount nor set their logs back, which is why its seeds found none of R1 to R5.
