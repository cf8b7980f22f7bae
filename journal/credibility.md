# Credibility: learning from few confirmers without giving liars a lever

*Status: partly replaced by [certified-debts](certified-debts.md) and [opinions-from-the-set](opinions-from-the-set.md). Subject: credibility.*

**The problem.** Weights must fall within 2 s when a liar is caught, yet seats under 20% must not be
able to move anyone. Nodes must agree on the weights to about a point of support, though they hear
logs in different orders and restart. And all of it must fit in 0.05 core and 64 MiB at 3,000 seats.
The rule that came out is in [docs/credibility.md](../docs/credibility.md), with its tables.

All figures are simulated, at 3,000 seats, unless they say otherwise. *f* is 599.

## Three rules

| rule | commit |
|---|---|
| **Outcomes alone.** Trim per prefix: an outcome counts when a quorum confirms it. | a column of the tables at 98663e8 |
| **Whole finds.** Also sum each confirmer's opinion, less the harshest *f*. An error is credited to the first confirmer that finds it. | 53ccca8 |
| **Pieces.** The same, but an error is cut into 11 pieces for different confirmers to find. | 98663e8; kept |

From `./repmesh arena --nodes 3000 --study sparse,caught,lever,divergence` at those commits, seed 1.
The liar tells 150 lies a second.

| | outcomes alone | whole finds | pieces |
|---|---|---|---|
| seconds to halve it: every lie confirmed, by 750 nodes | 1 | 1 | 1 |
| every lie, by one node | never | 5 | 7 |
| 1 in 100, by 30 nodes | never | 410 | 51 |
| 1 in 100, by one node | never | 469 | 617 |
| its weight 2 s after 40% of the seats each confirm 20 of 100 outcomes | not run | 1.0 | 0.096 |
| most that 300 slanderers move an honest seat | 0 | 0 | 0 |
| 599 slanderers | 0 | 0 | 0 |
| 599 slanderers, if only mistakes are ever confirmed | 0 | 0.66 | 0 |
| most that two nodes' tallies differ, with single confirmers, in points | not run | 6.1 | 2.3 |

Outcomes alone gives no lever at all, and learns nothing unless 600 nodes confirm the same prefix.
That is too rare to rely on. Whole finds learns, but I had guessed wrong about what it would do with
a few outcomes and many confirmers: 100 errors make 100 finds, and all of them are trimmed away. The
"caught" study showed it. Cutting errors into pieces mended that, and made each confirmer 11 times
weaker, which also shrank the lever and the gap between nodes. It costs a third more time when every
outcome has a single confirmer.

**The lever that is left.** By slandering, liars use up the trim, so that honest complaints count in
full. That matters only if honest confirmers report mistakes and never successes. At 98663e8, with
three times the traffic and only mistakes confirmed (`--study lever --seeds 3`), 599 liars moved an
honest seat by up to 0.18 under pieces, and not at all under outcomes alone. 300 moved nobody.

At 100 seats an error is not cut up, and the lever is larger (`--nodes 100 --seeds 5`): with only
mistakes confirmed, 19 liars moved an honest seat by up to 0.55, and 10 liars by up to 0.24. With
attacks confirmed too they moved nobody. I kept opinions, because the lever can only expose real
errors, and never helps liars to a block.

## Rejected without building

- **The opinion at the 20% quantile.** Each of 600 confirmers would have to catch the liar many times
  over. And if one catch were enough, one error that 600 nodes confirm would sink an honest sensor.
- **A hit rate.** A long good record would buy lies. A debt that cannot go below zero does not.
- **Splitting each error evenly among its confirmers.** Every new confirmer changes the shares of all
  earlier ones, which needs a copy of each prefix's verdicts to undo.
- **Saving the opinions.** They take 18 MB. Instead they lapse after 11 minutes, which a starting node
  replays anyway, and only the debt that they led to is saved. The price: a liar that fewer than 790
  confirmers catch in 11 minutes is never caught by opinions.
- **Judging by when a verdict was heard.** It would stop backdating, but nodes hear at different
  times. Claims are scored in the minute of their own stamp, so order does not matter, and a replay
  lands on the same counts that the checkpoint holds.

## What went wrong

- **Hedging.** The first version scored a seat once per prefix, so one that said both "attack" and
  "clear" was scored right. Each side is now scored.
- **Cleaned-up attackers.** Opinions blamed the accusers of a prefix that one quorum confirmed as an
  attacker and a later one as benign. A unit test took an honest seat to 0.06.
- **Rounding.** A node that faded 90 minutes of debt in one step disagreed with one that was up all
  along. Both now go minute by minute.
- **Replay is not enough.** I assumed that a wiped node could work out the last 11 minutes from news
  alone. But it weighs old confirmations by their authors' present say. The simulator found this, and
  snapshots now carry those minutes too.
- **A search for each verdict** took 40% of the arena's time, in a flight recording. It is now a
  lookup in an array.
- **The control earned its place.** In one run 599 liars lifted no block, and neither did 630. The
  arena's reporters had no heartbeat, so the pool took itself to be cut off. That run was thrown away.
