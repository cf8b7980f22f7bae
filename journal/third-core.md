# The third core

## The problem

Mending the second core took its known issues from 32 to 56, and its size to 46,168 lines. Of those issues, 43 came from choices that no promise asks for:
decisions that spread by hearsay, verdicts that were held back, logs whose ends were found by vote, private credibility, and a time that could go back.
[The protocol](../docs/protocol.md) replaces each of these. The second core's last change is `33831a28`.

## How it lands

It is the module `mesh`, [beside the second core](two-cores-in-one-node.md), and is off unless a node's config says `core = 3`. The lab's commands write that if the environment has `REPMESH_CORE=3`.
Replacing the second core in place would have left users, for many commits, with a core that had passed no judge and could not open their data.

The records, the protocol's page and an outline of each part came first (`18c45bf5`), with a mesh of whole cores in simulated time for tests. The parts were then built against those at the same time.
**`./repmesh demo` first passed on it, with 16 real processes, at `47aedd02`.** Rosters and the time were still outlines there, and evidence was in plain lists.

One lesson of that order: the plain evidence store was meant to last minutes and lasted an hour, in which `bench burst --nodes 16` collapsed, with every node stale and its thread in tallies.
That run also showed slowness being answered with more work: one node had received 14,337 items that it did not need, against 2,218 that it did.

## The decisions

| part | pages |
|---|---|
| Gossip | [sweeps](sweeps.md), [what hearing everything costs](hearing-everything.md) |
| Evidence and credibility | [the store](evidence-store.md), [certified debts](certified-debts.md) |
| Decisions | [the certified history](certified-history.md), [`local` until certified](local-until-certified.md) |
| Logs | [the tail and receipts](tail-and-receipts.md), [final heads](final-heads.md) |
| Rosters and time | [proofs of rosters](roster-proofs.md), [a time that never goes back](time-that-never-goes-back.md) |
| Checks by those who wrote none of it | [real processes](third-core-check.md), [stolen keys](third-core-stolen-keys.md), [the simulator](third-core-simulator.md) |

## What is open

Not yet listed.
