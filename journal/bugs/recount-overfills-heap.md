# Liars' top-ups filled the heap through the recount

**Found by** a model, as it built [the heap's budget](../heap-budget.md).

**How it showed.** Five seats accused 25,000 prefixes too weakly to block, and a sixth topped them up. On heaps of 6 MiB the evidence gave way, and dropped verdicts. A life later the recount brought every quorum back, and the heaps overflowed.

**Cause.** Only posts were held to the room for blocks, and liars heed no refusal. Nothing bounded the quorums that a seat found or endorsed. So nodes with large heaps could also certify more than a small one held.

**Fix.**

- `QuorumLimit`: a seat finds no quorum on a new prefix once blocks take two thirds of the heap that every node has, and endorses none from three quarters on. The gap lets the seats' last finds be certified, which differ a little.
- A quorum that is passed over is treated like a dropped verdict. The watermark stands, so the mesh says `stale`, and `/readyz` says why.
- `Recount` collects what it finds, and gives back all or none. The total depends only on the pages, so all nodes decide alike.
- With no room it waits until there is some, or until those blocks would have ended. The watermark then moves, and ended blocks are forgotten.

**Options that lost.**

| option | why |
|---|---|
| Pause the recount when the heap is short | [Tried before](../heap-budget.md). Each node stopped with other quorums |
| Slice in an order that all nodes share | Not built. Liars can crowd a public hash, and nodes' slices differ in width |
| Count at admission what liars could top up | Not built. A seat of 7 could have some 100,000 open accusations, or 180 a second |
| A limit by each node's own heap | Large nodes would fill a small one |
| A limit by the stated memory alone | With `evidence_mib = 32` honest posts on their way can overrun the room by half, with no liar. So the limit counts on 768 MiB, if the node has them |

**What it costs.** A mesh that owes more blocks than fit is `stale` for up to two lives and a hold, also if every machine is larger than the roster says. A recount's blocks all come at its end, where they came slice by slice. Each alert takes a sum of five figures more.

**What is left.** A node with under 768 MiB can still be filled by W larger ones, if the roster states less than they have.

**Tests.** `BlockMemoryTest.theRecountOfThoseBlocksFillsNoHeapEither`, which failed before, and the two after it. There is no case on unchanged real nodes, since those refuse the liar's posts.
