# The third core

## The problem

Mending the second core took its known issues from 32 to 56, and its size to 46,168 lines. Of those issues, 43 came from choices that no promise asks for:
decisions that spread by hearsay, verdicts that were held back, logs whose ends were found by vote, private credibility, and a time that could go back.
[The protocol](../docs/protocol.md) replaces each of these. The second core's last change is `33831a28`.

## How it landed

The second core [has since been deleted](one-core.md). This section is from before.

It is the module `mesh`, [beside the second core](two-cores-in-one-node.md), and is off unless a node's config says `core = 3`. The lab's commands write that if the environment has `REPMESH_CORE=3`.
Replacing the second core in place would have left users, for many commits, with a core that had passed no judge and could not open their data.

The records, the protocol's page and an outline of each part came first (`18c45bf5`), with a mesh of whole cores in simulated time for tests. The parts were then built against those at the same time.
**`./repmesh demo` first passed on it, with 16 real processes, at `47aedd02`.** Rosters and the time were still outlines there, and evidence was in plain lists.

One lesson of that order: the plain evidence store was meant to last minutes and lasted an hour, in which `bench burst --nodes 16` collapsed, with every node stale and its thread in tallies.
That run also showed slowness being answered with more work: one node had received 14,337 items that it did not need, against 2,218 that it did.

## The decisions

| part | pages |
|---|---|
| Gossip | [sweeps](sweeps.md), [what hearing everything costs](hearing-everything.md), [a late node](late-node.md), [pages a second](pages-a-second.md), [3,000 seats](three-thousand-seats.md) |
| Evidence and credibility | [the store](evidence-store.md), [certified debts](certified-debts.md) |
| Decisions | [the certified history](certified-history.md), [`local` until certified](local-until-certified.md), [explaining](explaining.md) |
| Logs | [the tail and receipts](tail-and-receipts.md), [final heads](final-heads.md), [a majority of marks](majority-of-marks.md), [slow holders](slow-holders.md), [the disk's growth](disk-growth.md), [old data](opening-old-data.md) |
| Cost | [at 3,000 seats](cost-at-3000-seats.md), [crowded votes](crowded-votes.md), [page keys](page-keys.md), [many nodes on few cores](small-nodes.md), [storing](cost-of-storing.md), [many machines](full-size.md) |
| For operators | [the signed policy](signed-policy.md), [first sight](first-sight.md), [late outcomes](late-outcomes.md), [the history](decision-history.md), [the fleet](fleet-status.md), [feeds](feeds.md), [keys](replacing-keys.md), [later versions](later-versions.md) |
| Rosters and time | [proofs of rosters](roster-proofs.md), [a time that never goes back](time-that-never-goes-back.md) |
| Checks by those who wrote none of it | [real processes](third-core-check.md), [stolen keys](third-core-stolen-keys.md), [the simulator](third-core-simulator.md), [the second check](third-core-second-check.md), [the third](third-core-third-check.md), [the old bugs](old-bugs-on-the-third-core.md), [the policy](policy-as-a-user.md) |

## Why it is not the default yet

It opens old data, and [the deletion of the second core](one-core.md) is built. But it has not passed all its judges, and at full size it is worse in two ways: a wiped node is slow to return, and a node takes over three times the memory.

| judge | result |
|---|---|
| The second core's scenarios, as far as [they are ported](old-bugs-on-the-third-core.md) | pass |
| The rig, 3,000 seats for 12 minutes | [every promise kept](cost-at-3000-seats.md#runs), twice |
| 100 real nodes | [every promise kept](small-nodes.md), and a quarter slower than the second core |
| The black-box suite | [26 of 29](third-core-third-check.md). The three are staleness and 503s on full cores |
| The arena | [nearly the same](late-outcomes.md). A caught liar falls up to a second later |
| The simulator | [22 of 1,811 runs failed](third-core-sweeps.md), and 4 of the last 560. A new kind of failure comes about every 200 seeds, and some were wrong answers |

Three lessons. The old scenarios were the cheapest source of bugs, since most could be copied by a script, and they should have been ported before any new test was written.
One machine cannot carry sweeps, the rig, the checker and builds at once: the suite first ran to its end when it had its cores alone for half an hour.
And most collapses at size had one shape: a node that is late asks for more. Each was mended where it showed, with a rule of its own, and the next run found another. One budget for all that a node asks for might replace those rules. It was not tried.

## What is open

The README has [a row for each known bug](../README.md#known-issues). In the order in which I would go on:

| gap | what is known | left to try |
|---|---|---|
| **Wrong answers on many machines** | [Runs 2 and 7](full-size.md#the-runs) had fresh nodes with wrong lists. Not traced | The same outages on one machine, with throttled nodes |
| **An honest seat can lose its weight** (late-errors-alone, mistakes-last) | [Its late record can hold only its errors](late-outcomes.md#open). Seen on real nodes, at 0.24 | A certified count of each day's right verdicts. A liar has right verdicts too, so that needs the arena. Failing that, let only signed outcomes look back |
| **The simulator** | Seeds 2614, 2666 and 4083 fail at `55d3ceb6`. A finding that enough seats hold and the rest refuse freezes freshness. A seed takes 11 CPU seconds, so 10,000 need 32 cores for an hour | Sweeps alone on the machine, with more meshes of over 30 seats |
| **Starting under load, at size** | [A wiped node among 3,000](cost-at-3000-seats.md#a-wiped-node-does-not-catch-up), and [a site or all among hundreds](full-size.md) | The one budget above. Fewer dials for marks |
| Cold starts on full cores (V3), and overload | [Milder, and not gone](small-nodes.md) | |
| Cost | 1.05 to 1.5 cores and 3.4 GiB at 3,000 seats, against 0.35 and 1.5. The profile is flat | |
| The quota does not fit the heap | [No rule costs only the flooder](cost-at-3000-seats.md#floods-no-rule-costs-only-the-flooder) | A smaller quota, or a larger machine |
| Copies | There is [no erasure code](disk-growth.md) (L6). No Java library was found for over 256 shares | |
| Size | About 32,000 lines, against an aim of 15,000. The protocol's page has grown by a rule for most fixes, to 3,600 words | |
