# A block is `local` until it is certified

*Status: partly replaced by [only-certificates-block](only-certificates-block.md). Subject: blocks.*

## The problem

A node must enforce a block as soon as its own tally reaches 21%. But a liar can give the deciding vote to one node and then fork, sink or be retired.
The others never count that vote, no certificate comes, and the block ends without a quorum of clears: a *lapse*, which breaks promise 3.
The executable model of the protocol showed it in 18 runs of 1,980, even though each seat stood by what it had found for 4 s.

Showing `block` at once is worth about 0.8 s of the number that matters, so I first tried to end the lapses.

## What I tried

Three rules, aimed at the ways in which a vote can count at one node only:

- **Notice.** A change of weights takes effect 4 s after a node learns of it: 2 s for the change to reach the last node, and 2 s for what that node had tallied to come back.
- **Local meanwhile.** A block that would not stand on the coming weights is not shown as `block`.
- **Rivals.** A node whose uncertified block needs a forker's page gives that page to all, who tally it beside the other branch.

All figures are from the model: 33 scenarios at 3, 5, 7, 11 and 16 seats, 12 seeds from 55001, so 1,980 runs a row, with its checks unchanged.
"Under 20%" is a block that had no quorum on the weights that every node knew.

| rule | runs that fail | lapse | under 20% | stale | other |
|---|--:|--:|--:|--:|---|
| `block` at once, and stand by it for 4 s | 23 | 18 | 1 | 4 | |
| and notice | 66 | 21 | 46 | 7 | 2 late lifts |
| and notice, and rivals | 59 | 11 | 52 | 2 | 2 late lifts, 1 lost block |
| and notice, and local meanwhile | 45 | 7 | 32 | 7 | 1 late lift |
| and all three | 43 | 3 | 37 | 2 | 1 late lift, 1 lost block |
| `block` once certified, or 7 s after it is found | 28 | 0 | 0 | 2 | 26 late blocks without a wide majority |
| the same, and stand by for 4 s | 28 | 0 | 0 | 2 | the same |
| `block` once certified, or 9.5 s after it may have been in reach, counted from a start | 2 | 0 | 0 | 2 | |

Which rule ended a case tells what the 18 were. Eleven went with notice and local meanwhile, so they were races with a change of weights.
Four more went only with rivals: a vote on one branch of a fork. Three stayed (`missedfall 3 55008`, `lateheal 5 55011`, `deadlift 11 55007`). I did not step through those.

## Wrong guesses

- I thought that notice was free, since liars choose the time of their own fork anyway. It is a gap in which a seat that everyone knows to be sunk still votes, and it broke twice as many runs as it mended.
- Notice alone made *more* lapses. It only moves the moment at which the weights differ.
- I built all this before measuring it. The model would have said so in 80 s.
- One constant, 7 s from the finding, looked as good as the model's count from a start. It is not: a node that starts without a wide majority finds its blocks seconds late, and then waited 7 s more.

## Why no such rule can work

Each rests on news spreading within some bound. Cut one node off, fork at the others, wait past the bound, and give that node the deciding vote while it is still fresh, which it is for 9.5 s.
It cannot tell that from a true block. So a delay would cost a right answer, where it may cost only time.

## What was chosen

A found block is enforced at once, in the state `local`. It is `block` once certified. After 7 s without a certificate, or as soon as a node that has just started gives up syncing,
it is `block` all the same and the node says `stale`, so promise 2 holds in a bare majority. Weights change at once. Notice, rivals and their message are gone.
The rule with notice is in commit `e2cd917f`.

Standing by a finding for 4 s made no difference in the model, whose checks allow a renewal to be a minute late. It stays for the renewals that wait when an accuser is retired (DA3, N6-quiet).

The price is the certificate's latency in the time to `block`, though not in the time to a dropped packet. Shorter turns, and a heartbeat as soon as there is something to endorse, would cut it.
