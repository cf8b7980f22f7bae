# The third core

*Status: stands. Subject: the whole design.*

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

## Why it became the only core

It stayed beside the second for as long as it was worse for a user: a wiped node among 3,000 did not catch up, twenty nodes on six cores turned stale, and late outcomes sank honest seats.
[Each](starting-under-load.md) [of those](crowded-cores.md) [was mended](order-of-outcomes.md). **It has still not met every aim that was set for the switch.** We switched because the second core has 56 known bugs, of the same kinds or worse, and none of the new features.

| judge | result |
|---|---|
| The second core's scenarios, as far as [they are ported](old-bugs-on-the-third-core.md) | pass, but for L6 |
| The black-box suite | [29 of 29](final-check.md), after the last change |
| The simulator | [3,374 new seeds of the 10,000 intended](new-seeds.md), on changing code. Of the 17 that failed, 14 led to a fix, 2 to a change of the judge, and 1 is open. On the last code 1 of 203 failed |
| The rig, 3,000 seats for 12 minutes | [every promise kept](cost-at-3000-seats.md#runs). In short runs `block` takes 1.6 s against the second core's 1.2, enforcement 0.7 s, and memory and traffic are three times as much |
| 100 real nodes | [every promise kept](crowded-cores.md) |
| The arena | [nearly the same](order-of-outcomes.md). A caught liar falls about a second later |
| Many machines | [300 nodes passed, and 1,000 failed](full-size.md). The second core had failed at 330 |

## Lessons

- The old scenarios were a cheap source of bugs, since most could be copied by a script. They should have been ported before any new test was written.
- **Readers who had written none of it found more wrong answers than the sweeps did, on next to no CPU.** [Three](review-of-the-last-rules.md) [such](review-of-decisions.md) [reviews](review-of-logs.md) confirmed 26 bugs, after thousands of seeds. The simulator's liars play only the moves that somebody has thought of. Each review ended with suspicions that it had not played.
- A rule that was added for one seed, that a node stands by a block which it has shown, opened three ways to a false block. Its argument had forgotten that a node can hold old weights. Every new rule needs such a reader before it lands.
- Most collapses at size had one shape: a node that is late asks for more. Each got a rule of its own, and the next run found another. [What helped](starting-under-load.md) was one pace for all asking, and three faults in the network layer that had hidden the backlog.
- One machine cannot carry sweeps, the rig, the checker and builds at once.

## What is open

The README has [a row for each known bug](../README.md#known-issues). In the order in which I would go on:

| gap | what is known | left to try |
|---|---|---|
| **Votes that liars fill** (vote-drip, cut-vote) | [A finding is certified by itself, so liars can make more tips than a vote can name](review-of-decisions.md#open) | That page's cures. Both have this root |
| **Bugs not yet found** | The reviews' suspicions, and new seeds | Play the suspicions, and teach the simulator's liars the reviews' moves. Its reference still has the second core's slack for falls and lives |
| **The refill** (slow-refill, stale-at-size) | It failed the run of 1,000 nodes. A wiped node among 3,000 on a crowded host was fresh after 17 s, where the rig allows 15 | [Evidence on the node's own disk](slow-refill.md) |
| Fixes that have not run at size | The cap on saved certificates, and the bound on receipts beyond a gap, which may hold up writes after a restart of all | 300 and 1,000 nodes again |
| The quota does not fit the heap (flood) | [No rule costs only the flooder](cost-at-3000-seats.md#floods-no-rule-costs-only-the-flooder). Its late lifts are not traced | |
| Copies (L6) | There is no erasure code | [The design](disk-growth.md) |
| Cost | 1.1 to 1.3 cores and 3.5 GiB at 3,000 seats, against 0.35 and 1.5. The profile is flat | |
| Size | 36,400 lines, against an aim of 15,000. [The protocol's details](details/protocol/README.md) have grown by a rule for most fixes | |
