# Review: notices, the lane and catching up

*Status: deleted design. Subject: testing.*

The fixes of D1 to D4, D7 to D9, D11, D12 and L18 were read and attacked by someone who had not written them. D6, D10, D15 and D16 were not attacked.

| attack | result |
|---|---|
| a made-up block under a made-up lift, on an old roster | [W1](bugs/w1-block-under-a-lift.md), fixed |
| false heads from four seats with 8% of all credibility | [W2](bugs/w2-heads-by-the-head.md), fixed |
| a lone block, attested to one more node | [W3](bugs/w3-copied-lone-block.md), fixed since |
| an unshared vote at three nodes in an outage | [W4](bugs/w4-lone-vote-in-an-outage.md), fixed |
| growth that two founders learn of late (a seed) | [W5](bugs/w5-stranded-inheritance.md), fixed |
| a node cut off with three liars as the mesh grows | [L16](bugs/l16-steered-in-a-minority.md), fixed in part |
| a notice or a question that names no seats | held, by reading: only liars and old pages send one, and it weighs what its sender does |
| liars who say that they are assured, or that a row is inherited | held, by reading: neither counts without an honest member |
| seed 46 of 7 nodes | traced before and after its fix: the same events, and the node now withdraws before it is fresh. The fix also held back a node whose evidence carries the row, which failed `DecisionCheckpointTest`; mended |

| changed check | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `silent_while_syncing` allows saved blocks | yes, it demanded L18 | it allowed any block. Now only one that the node listed before it stopped, or that some node listed within 10 s of its cut or stop; none after a wipe |
| `BlockCheck` at a turn to fresh | no | it missed a bare majority. Now it also fires at the first look at which a connected node keeps up, which may be 0.5 s later |
| `returns` in `lab/promises` | yes, it demanded D9 | yes. But `agreement` compared only fresh answers, so the stale ones now allowed escaped it. It now compares connected nodes too |
| `A_CONNECTED_NODE_IS_FRESH` | yes, the same | yes: `keepsUp` is the old condition |

## The later fixes: doubt, falls and old votes

The last fixes of D2, D3, D4, W3, L11, L16, L17-dated and F2 were attacked by someone who had written none of them. No real nodes were run. Nobody else has attacked the fixes of W6 to W8 and [V13](bugs/v13-fresh-after-a-withdrawal.md).

| attack | result |
|---|---|
| liars deny a true block after a late roster, with seats down | [W6](bugs/w6-true-block-refused.md), fixed |
| the same with 4 or 10 new seats | held in simulated meshes of 10 and 16 founders |
| liars time a block, so that confirmed votes outlast their confirmations | [W7](bugs/w7-right-votes-scored-wrong.md), fixed |
| liars vouch for an expired date of an inherited block | [W8](bugs/w8-dated-back-by-liars.md), fixed. It took one engine: four simulated meshes did not show it |
| attesting a true block, retracting, and denying it, with wipes and restarts | held, by reading: holders that go down stay counted, and it takes the loss of most honest disks |
| claiming a newer roster in an echo | held, by reading: it is the same as silence |
| back-dated or repeated verdicts around a fall | held, by reading: they keep nodes from backing a quorum, which then spreads by the lane or is withdrawn. That can take 8 s and the lag, so a slow mesh may be apart for over 10 s |
| F2: a stalled log before an honest one, or a stall in every poll | held, by reading: each poll's second is still charged to the 24 s |

| proof that no fix exists | verdict |
|---|---|
| [L16](bugs/l16-steered-in-a-minority.md), [L12-growth](bugs/l12-blocks-that-few-hold.md), [L17-bait](bugs/l17-lies-that-cost-nothing.md) | sound |
| [L17-shared](bugs/l17-lies-that-cost-nothing.md) | sound only with the promise that at most *f* seats are under full weight. Without it, a higher line would catch the test's liars |
| [D3](bugs/d3-heads-not-credibility.md) | not sound. Slanderers cannot show a quorum's signed confirmations, and honest seats can. So the node could tell the two runs apart |

| changed check | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `aVoteThatTipsAPrefixIsScoredWhateverItsDate` tells `Trust` of the blocks | it had no engine to do that | alone, no. With `liarsWhoTipPrefixes*`, which runs the engine, yes |
| `norDoesABlockThatFour*`, `norDoesARenewal*` | no | stricter |
| `norCanLiarsSteerAWipedNode*` shares its set-up | no | the same |
| `MissingPagesTest`'s helpers are split, `FreshnessTest`'s echoes name a roster | no | the same |
