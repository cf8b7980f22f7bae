# How the list of promises changed

*Status: stands. Subject: documents.*

[The list](../docs/promise-list.md) was frozen at `237feff`, with each item's source, and later amended by the table below. The amendments are now folded into their items. `git show 95dbc3a7:docs/promise-list.md` has it unfolded.

## Changes

The list has changed as below, and in no other way. The README's four promises stand. *W* is a wide majority, the fewest seats over (*N* + *f*) / 2.

| item | now | checked by |
|---|---|---|
| 32, 33 | 32 wins. Clears that need no liar (21% and *f* seats more) lift within 10 s while *W* honest seats are in reach. Fewer do so only if the newer accusers and the seats out of reach are under 21%. A lift that waits makes nothing `stale`, and `why` says what it lacks | `lift_arrives` demands those lifts, and `returns` the freshness. `why`: - |
| 5, 36 | A node owes what is in its reach. Verdicts that stayed out of reach for a whole life, while the mesh ran, never count | `block_arrives`: an island's verdicts are due from the end of its cut, also of one that liars bridge who drop pages, if they are alive then |
| 8 | A node to which liars pass on everything is not cut off | `goes_stale`, unchanged: a bridged cut counts only if the liars pass nothing on |
| 10 | Signing is publishing. A confirmation signed while fresh may arrive later, and its request is answered "outcome unknown", never "refused" | `no_stale_confirmation` and `refused_is_absent`, unchanged |
| 19, 23 | A machine that is put back whole needs a new key, as the guide says. If it keeps the old one, a page that was in flight can make it a forker | `not_branded`, unchanged, also in the scenario `put-back` |
| 45 | The mesh's time may go forward to a certificate's, and blocks then end that much sooner | unchanged: the judge excuses no early end |
| 49, 50 | A roster waits, and says so, until *W* of its seats are ready. Retiring a captured seat must not be held up by liars or the dead | every rule allows either roster until *W* of the new one's seats are fresh, or should be by item 38; and the scenario `roster-waits` |
| 40, 44, 66 | They follow the new features: `limit`, one threshold for the mesh, `policy` and `status --fleet`. For 40: a watched prefix is `limit` where the node's own sensor said 0.2 to 0.79 within the life, or suspected it within a minute, until a quorum clears it. No device blocks on that. For 44: `early` is a state of its own, off by default, and lowers no threshold | `no_false_block` and `exact_watch`; `FirstSightTest`, `NftMetersIT` |
| 41, 42 | Stronger: `support` and `watch` are exact at every size | `exact_support`, `exact_watch` |
| 59 | Stronger: `/readyz` also waits until the node can write and has its evidence, so a rollout that follows it is safe | `ready_is_safe` |
| 11 | A sensor also tells its own node which watched prefixes it suspects. Those go no further | `SensorTest` |
| 25 | The log of a key that has forked, or has been retired with a page in flight, may have no known end. A read that asks for no more than was acknowledged gets it all | `nothing_lost`, with that limit after a 503 |

## Documented limits that contradicted a requirement

These were found at that commit, and each counts as a bug. limits.md and the known issues have those that are left. Sources: README "Their limits" (R), journal "Not mended" (N), threats.md (T), decisions.md (D), journal/untold-verdicts.md (U), promises.md (P).

| # | against | limit |
|---|---|---|
| L1 | 2, 4 | Above 32 seats several lying holders, and above 129 seats 15-19% of liars on an island, make an author that lost its disk fork: acknowledged pages end on a dead branch (R, N, T) |
| L2 | 2, 4 | So can a change of roster during the same cut, a holder that loses its disk at the same time, or a wrong `recover` (R, T) |
| L3 | 4 | In a mesh of 3, losing two disks just after a cut can cost a log (R, P) |
| L4 | 2, 3 | Above 16 seats a captured seat's fork can replace, at a wiped node, pages from before the capture (R, T) |
| L5 | 2, 4 | A liar can seal entries that nobody stores, so that reads of its log fail; nodes can hold different old pages of a liar (T) |
| L6 | 1 | Three honest copies hold only at odds above about 120 seats, and not if the keepers are captured after they are seen (T) |
| L7 | 5, 36 | Above 300 seats a slow mesh blocks or lifts over 10 s late at fresh nodes: the 330-node run; a bare quorum's lift (13-21 s); cold verdicts of the dead (10.5-14 s) (R, N) |
| L8 | 5 | A mesh that starts into load with little CPU is late; a bare majority that recovers is stale for over 20 s, or lifts late (seeds 511, 722, 1119) (N) |
| L9 | 5 | While most seats cannot write, or colluders empty the buckets of excerpts, a block can take a minute or more (U) |
| L10 | 5, 8 | Liars who talk to both sides of a cut keep both fresh, each without the other's blocks, and taking confirmations (R, N, T) |
| L11 | 5, 35 | Nodes can stay apart: at the edge of the threshold, on a vote that one node alone counted, on notices held back, after a change of roster; seeds 886, 1509, 7438 (R, D, N) |
| L12 | 5, 37 | A restarted node drops a recent block that few hold; seats that count before they have caught up, or a fivefold growth, never get earlier blocks (R, N) |
| L13 | 5, 34 | Quiet verdicts expire untold when no majority tallies, or after a large loss, and a hold ends up to a life early (N, U) |
| L14 | 7 | Liars who top up old clears lift a block for a second or more while its quiet accusers are paused or have just died (R, N, U) |
| L15 | 6, 7 | The bound is 20% of the *seats*, not of credibility: liars whose credibility is under 20% of the total are covered only while they are also under 20% of the seats. With 4 seats or fewer one node is a quorum (R) |
| L16 | 6, 7 | A machine rebuilt with an old roster file, or with its clock set back, can be steered by retired seats; a private sample can hold too many liars, at small odds or if captures are aimed at it (R, T) |
| L17 | 13 | A vote dated a life back tips a prefix and is never scored; liars can hide in a shared mistake; aimed bait sinks honest seats (N, T, credibility.md) |
| L18 | 9 | A node that starts while cut off answers 503 to every decision for its first 30 s, and shows no pooled block (R, D) |
| L19 | 16 | Not shown at scale: no run of 330 real nodes has passed with this core, and 3,000 were never run (R) |
| L20 | the mesh's aim | "A new attack seen at a few sites gets blocked everywhere": a few sites cause only a `watch`, and over 300 seats a slow attack that few sensors see stays untold (R, D) |
