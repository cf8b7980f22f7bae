# Attested weights

*Status: deleted design. Subject: credibility.*

## The problem

A node whose weights are over a point higher than its peers' finds a quorum that they will not second, and keeps the block for
the whole hold. Two seeds in 10,000 of `simulate` showed it on `e1eff5f`. All figures here are simulated.

- **Seed 3485, 3 seats.** The seats weighed one of them at 0.875. For 9 s a guest had it at 1, since its debts differed by a few errors and
  the shared debt then excused that seat. A comparison of debts in those seconds did not undo it, and the rise outlasted the wait of 7 s.
- **Seed 5175, 5 seats and a sixth waiting.** The first guess was that the new node had learned other weights. It had the same. But a weight had risen from
  0.55 to 0.60 two seconds before it caught up, and only the others waited. The roster grew before they had seconded the block. It would have been
  withdrawn, but the question stood in a queue of 470 blocks that the node had just adopted.

Each earlier fix of this kind closed one way for debts to differ. Debts depend on the order of hearing, so there will always be another.

## Options

None but the last was built.

| option | why not, or why |
|---|---|
| Follow any call whose verdicts reach the threshold at full weight | A sunk liar would have its weight back whenever one clean accomplice called. A guest cannot call |
| Withdraw a block that the sample denies | It closes every case, but then something other than expiry or clears lifts a block, and packets are dropped meanwhile |
| Wait for seconds before any block | A round of pages on every block |
| Let a weight rise only at a comparison, in place of the 7 s | Less code, but at 3,000 seats every passing dip would stay for up to 30 minutes, and dips would add up |
| **Cap each weight at the median of the sample's** | It compares the result, so the cause of a difference does not matter. About a byte a seat in each snapshot |

The errors are not alike: a node that is too high stays apart, and one that is too low follows a second or two later. So the ceiling
applies to a node's own tally, and it judges calls by its own weights, which are those that it has attested to the caller.

## What it costs, and what is left

A rise takes effect up to one comparison later. `./repmesh arena` prints the same figures as before, though most of its bouts never compare.
A ceiling says nothing of a fall since the last comparison, so in a large mesh it is only as good as comparisons are frequent
([limits](../docs/credibility.md#limits)).
