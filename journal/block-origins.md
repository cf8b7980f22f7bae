# A finding states its block's origin

*Status: stands. Subject: policy.*

## The problem

Testers found eleven wrong answers of pause and lift, most with no fault. A lifted block stayed one certified block, and nothing recorded where it had ended or begun again.
So each node inferred that from the newest quorum's time and the first claim's turn, which move with every verdict, heal and restart.

## Options

Only the chosen design was built. The others were rejected by argument, and have no numbers.

| question | rejected | why | chosen |
|---|---|---|---|
| Where is a beginning kept? | A list at each node, as before | A new or absent node has none, and nodes differ | In the finding. Renewals repeat it |
| What is it? | The first claim's turn | At a heal that is minutes late | The stamp of the verdict that completed the first quorum |
| Which of two claims dates it? | The earlier date | A liar's backdated verdict would move it at any time | The earlier turn |
| How is a new block told from a renewal? | By a later beginning, beyond a tolerance | A liar could move it by the tolerance again and again | The finding names the last lift that ended a block |
| Does `--since` void only the quorums in its span? | Yes, since more verdicts could then never end a block | The manual lifts an older block that was renewed in the span | No |
| How does a node know that the span had a quorum? | A scan of all claims since then | It needs steps of its own, and misses renewals that waited | The first and the newest claim, and else the evidence, whose answer is then certified |
| Is the evidence asked only as the lift arrives? | Yes, against liars who backdate | Nodes would differ after a heal, and liars gain the same by accusing in time | No. It is [a limit](../docs/limits.md#of-a-pause) |
| How closely is a date checked? | To the millisecond | Seats find a quorum by different verdicts, and would refuse each other in every burst | It must be on the same side of the pause |

An [earlier page](interventions.md#a-restart-during-a-pause) rejected this field, since a restarted seat could not check it. It can: the claims that it holds state the same.
It also held that no vote should read the policy. Now one does, so seats that disagree on a lift delay that prefix's certificate until the lift has spread.

## What it costs

An attack finding takes 2 to 13 bytes more, and a certified prefix about 32 bytes more of memory. Each new block takes one more tally.

## Measured

Four real nodes had a core each, on a busy machine, with 400,000 prefixes and no enforcer. The time is from the command's return until every node's totals showed it, at `aa53055e`.

| | s | CPU of a node, s |
|---|--:|--:|
| promote, twice | 6.4, 4.9 | 4.7, 3.2 |
| promote, while a simulator shared the cores | 10.7 | 4.1 |
| a pause that was drafted before the blocks | 6.0 | 4.8 |
| its end | 5.6 | 5.2 |
| lift | 4.6 | 4.9 |

The last three are of one run each, which also shared its cores. Nothing was made faster on purpose.

With the rule before, 9 of the 16 seeds of `simulate --scenario interventions --nodes 6 --seeds 1001..1016` fail. With this one, 1001 to 1070 pass.

## What is left

- A lift that is published over a life after a quorum in its span misses that quorum, if it was neither the block's first nor, by then, its newest.
- Blocks with no certificate, by the node's sensor or early, still need the saved list.
