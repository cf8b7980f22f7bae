# The most that f seats can cost within their quota

*Status: a check. Subject: credibility.*

This has what was measured after [confirmations got their room](bugs/confirmations-kill-every-node.md). Each figure is of one run on four shared cores. The attacks are the dearest that reading found, which proves no maximum.

## Entries

Seven liars of 40, on the default roster, each write their whole quota of 783 entries a second for five simulated minutes. That fills the common room for confirmations, of 102 MiB in all. The real `EvidenceStore` files the entries, and the real `Credibility` scores them. Memory is the sum of the live objects without the evidence. CPU is of that one thread, with no network, disk or tallies.

| each liar writes | MiB | mcore | longest tick, ms |
|---|--:|--:|--:|
| accusations of new prefixes | 0 | 2 | 1 |
| `attack` confirmations of new prefixes | 22 | 5 | 58 |
| `benign` confirmations of new prefixes | 36 | 10 | 61 |
| accusations of new prefixes, each confirmed `benign` | 38 | 9 | 70 |
| the same, all on the same prefixes, again each minute | 25 | 40 | 39 |

A tick's time is of all its steps, of which a node takes one at a time. The bound on memory is half of the room and the liars' shares: 60 MiB here. The evidence has [its own budget](memory-sets-the-quota.md).

| on six real nodes, one liar | entries acknowledged | the five others |
|---|--:|---|
| 1 GiB each, the default roster, 17 minutes | 10,000,000, of which 40,000 confirmations | stayed up, and blocked a new attacker |
| 512 MiB each, `evidence_mib=256`, 3.5 minutes | 1,445,000, of which 15,000 | the same |

That liar ran the ordinary node, which refuses confirmations well before others would drop them.

## Bounds from reading

| what | memory | CPU |
|---|---|---|
| a verdict of confidence 0 | its page's row, 8 bytes a page | as any entry that is read |
| [right findings without room](bugs/full-room-hides-others-rights.md) | 72 bytes for each prefix in the table, and 52 N² bytes, outside the room | as scoring |
| top-ups of honest verdicts | [three quarters of the heap](bugs/recount-overfills-heap.md), with all other blocks | a recount |
| scoring | the room | 1,620 units of work a millisecond, about a sixth of a core |
| quorums that liars make of honest confirmations | 32,768 findings, 4,096 that judge, and those that debts rest on. They are outside the room | a review each minute. With 32,000, a status took up to 0.9 s |

## Not measured

- Any message: heartbeats, claims, votes, ceilings, questions for pages or finds. Each is charged to its peer's budget.
- Flooding relays. With four captured and just W honest seats running, about 1% of the posts got a 503, for a cause that is not traced.
- A mesh of over 40. One seat's opinion is worked out in one step, and among 3,000 the room lets a liar have some 500,000 claims in it.
