# Opinions stay, under a cap that liars cannot fill

*Status: partly replaced by [opinions-from-the-set](opinions-from-the-set.md). Subject: credibility.*

## The problem

Opinions score a seat from confirmations that make no quorum. They are about 1,000 lines and 0.08 core among 3,000 seats, and [depend on the order of hearing](bugs/order-still-matters.md). So the question was whether to delete them.

## With and without

`./repmesh arena --nodes 100 --study caught,sparse,attacks,errors,lever`, one seed. "Without" certifies no debt from opinions, and is otherwise the same.

| | with | without |
|---|--:|--:|
| A liar loses 90%, if quorums confirm its lies | 1.5 to 1.75 s | the same |
| If each of 40 confirmers sees one lie in five | 2.25 s | never |
| Its weight halves at 150 lies a second, if one node confirms each, a tenth, a hundredth | 2, 6, 44 s | never |
| At 10 lies a second | 9 s, 76 s, never | never |
| At 10 lies a second, if ten nodes confirm | 8, 62, 600 s | never |
| The colluders' share under each of the 16 attacks | the same | the same |
| Honest seats' mean credibility, if only errors are confirmed, at 3 times the traffic, with 10 and 19 slanderers | 0.982, 0.968 | 1 |

The attacks are all confirmed by quorums, so they show nothing. But without opinions no liar ever falls unless a fifth of the mesh confirms the same lie. They stay.

## The order

An opinion is a running count, so its debt is capped by one that is counted anew from the whole table. `OrderOfOpinionsTest` confirms the same 3,300 verdicts with 3% errors in three orders. It showed that the known bug was the mildest of three:

| the seat's credibility: errors first, errors last, mixed | before | now |
|---|---|---|
| 500 seats, no liar | 0.35, 1, 1 | 1 |
| 20 seats, liars contradict its right verdicts | 1, **0.004**, 1 | 1 |
| 100 seats, the same | 0.73, **0.007**, 1 | 1 |
| 500 seats, the same | **0.009**, 0.55, 1 | 1 |
| 100 seats, liars *confirm* its right verdicts (after the first two mends) | 0.11, 0.20, 1 | 1 |

1. Among few claims, the f confirmers that are left out have most of them. So the span grows from a minute until it has 40 f claims. A liar's friends can so move about 8 f more right claims to the time of its lies.
2. The cap counted every alleged error, so liars could fill it. Each is now shared among those who allege it, and the f largest sums are left out.
3. A right claim counted for a confirmer drawn evenly, so liars who confirmed everything took most claims out with them. A seat is now drawn the less often the more it confirms. The shares of 2 go the same way, or friends could take out a liar's lies.

Every figure of the arena above is the same after these.

## Not built

| option | against, by reasoning |
|---|---|
| Only the pass over the table, with no running opinions | A pass takes 64 debtors and a fiftieth of a core. Among 3,000, where liars can make every seat a debtor, a liar would fall after minutes or hours |
| Running counts of right and wrong that commute | Right verdicts of ten minutes then pay for a burst of lies, which [was tried](one-rule-for-weights.md#left) |
| Opinions of errors alone, with all right verdicts in the cap | Every honest seat is down until a pass reaches it |

## A wrong guess

That errors which are left out could wait for the next round, like right claims. Among 50 seats whose confirmers came one by one, a liar then had 0.105 after 2 s, where the test demands under 0.1. A round now begins at once while the cap holds a charge down.

## Left

All of this was [replaced later](opinions-from-the-set.md).

**Only the cap is independent of order.** Within it the charge is not: with 12% errors among 500 seats, a seat ends at 0.001 in two orders and 0.07 in the third.
A seat can be down until a pass has reached it, and passes were not timed at 3,000 seats. A pass counts 65,536 right claims of one debtor, and 262,144 allegations.
The bounded tables of [old votes](bugs/restart-forgets-old-votes.md) and [late quorums](bugs/quorums-push-out-debts.md) are no part of opinions. They are unchanged, and now in [the manual's limits](../docs/credibility.md#limits).
