# One budget for the heap

*Status: stands. Subject: blocks.*

## The problem

[A million blocks ended every node](bugs/many-blocks-kill-every-node.md). Heap histograms of seven real nodes, each block accused by two of them, showed where the bytes went. They are after a full collection, and an idle node has 17 MB.

| MB | 400,000 blocks | 1.15 million |
|---|--:|--:|
| Before, with no enforcer | 300 | 804 |
| With a list file | 338 | |
| With bouncers and a cap | 417 | |
| After, restarted on that folder, once the node's own accusations had expired | | 531 |

## What was made smaller

| what | bytes a block, before | after |
|---|--:|--:|
| A key in a `CompactMap`, of which a block has three. Its sizes were powers of two | 24 to 72 | 20 to 30 |
| What is certified of the prefix (`PackedTimes`) | 88, or 120 once renewed | 32, or 40 |
| Its row in the history of decisions | 100 to 130 | 62 |
| At a start: the second copy of the claims | 56 | 0 |
| At a start: `OldVerdicts`, which took every block for one that had just been made | 130, and 8 for each accuser | 0 |

The last row was found only by a start on the old folder. With the first and third cures and the budget alone, five of seven nodes still ran out of memory.

## Options

**Fixed parts for each user of the heap.** They do not fit. Of the 768 MiB of a 1 GiB machine, the evidence is promised 512 and confirmations 102, which leaves about 100,000 blocks. To ask for a larger heap would keep nodes from starting that started before.

**Each node goes by its own heap.** A large node would then fill a small one. So the room follows the roster, as the evidence's does.

**Charge every accusation as a block while it lives,** since liars may top it up. Seven seats at the usual rate have 540,000 live verdicts, so a calm mesh would be refused.

**A full node finds no more quorums.** It would have to hold its watermark. Blocks are forgotten behind the certified progress, which needs the watermark, so the mesh would never recover.

**Chosen: one heap, in which the evidence gives way.** Posts are refused by the blocks alone, so no flood of liars' verdicts counts. If blocks still grow, as by top-ups, the evidence shrinks and drops verdicts by the rule that it already had. With no verdicts left to top up, the growth ends, until the recount: see below.

**Three steps, and not one limit.** With one, a flood that fills the room in five minutes would leave no new attacker blocked for the next 65. The last eighth is given out so slowly that it lasts.

## Measured

Real nodes with the heap of 1 GiB, on three crowded cores. One run each.

| load | result |
|---|---|
| 7 nodes, 400,000 attackers as fast as they are taken | All taken. All nodes were `fresh` after a restart of all |
| 7 nodes, 2 million attackers offered for 8 minutes, four times what is taken at full speed | 608,000 taken, the rest refused. No node exited, and all were `fresh` after each of two restarts of all |
| 7 nodes started on an earlier version's folders with 1.15 million blocks | The six without an enforcer were `fresh` in 93 s, in 531 MB. The one with a list file ran out of memory. Its start is charged for since, and was not run again |
| 3 nodes, filled to 80% of the room with 557,000 blocks | 334 MB with no enforcer, 394 with a list file, and 506 with bouncers and a cap. That is 107 and 308 bytes a block, where 112 and 320 are charged. All were ready 64 s after a restart of all |
| 3 nodes, life and hold 30 s, 300 new blocks, 200 renewals and 50 clears a second | 17%, 33% and 38% of the room after 6, 12 and 18 minutes, or 73, 119 and 134 MB |

Ten times the load at which refusals begin was not run.

**Age.** The growth in the last run ends when the history's floor begins to move: after 14 minutes there, and 73 by default. Until then ended blocks and all claims are kept, which is the likely cause of the 775 MiB that was still growing at minute 72 of a longer run. Only request keys and the ring of events grow further, to 20 and 26 MB. At `c70dadfb`, seven nodes on 1 GiB were offered 2 million attackers for 80 minutes (`leads/two-million-attackers-for-80-minutes.py`, one run on shared cores). None exited, and all were `fresh` at each look, five minutes apart, and at the end. They held at most 670,000 blocks and refused the rest, the room peaked at 102%, and it fell to 78% as the first blocks ended.

## What is left

- The recount ignored the budget. That is [fixed](bugs/recount-overfills-heap.md), by a full node that finds no more quorums after all.
- Claims stay in the heap for 73 minutes. They are counted, so 400,000 attackers that are renewed every minute would fill the default room. They could be served from the disk, which has them twice.
- Liars can still pad each of their claims with 32 KiB, which is about 100 MB in 73 minutes.
- The byte counts are constants. Nothing fails if a class grows.
- An enforcer that takes `watch`, and long lists that are being read, are not counted.
- The API's five budgets for answers, of 96 MiB each, do not follow the heap.
