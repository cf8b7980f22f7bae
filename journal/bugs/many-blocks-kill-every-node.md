# many-blocks-kill-every-node

**Found by** a model that wrote none of the code, pushing seven nodes to their limits.

**How it showed.** On 1 GiB, with every 429 obeyed, nodes ran out of memory at 1.05 million blocks. At 1.15 million all seven did so again at each start.

**Cause.** Only the evidence had a budget. Nothing bounded the number of blocks, and each took 700 bytes. A start took more than a run: it held both copies of the claims at once, and copied the verdicts on every block as if that had just been made.

**Fix.** [One budget for the heap](../heap-budget.md). Blocks are counted and refused in time, are smaller, and the evidence gives way to them. A liar's renewals by a millisecond no longer pay for a claim.

**Test.** `BlockMemoryTest`, `PackedTimesTest`.

**Cost.** Up to 40 seats, a flood is refused from about 520,000 blocks on, even on large machines, until the roster states more. Liars who top up over a million live verdicts [can still fill a heap](../heap-budget.md#what-is-left).
