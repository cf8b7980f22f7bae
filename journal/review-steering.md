# Review: notices, the lane and catching up

The fixes of D1 to D4, D7 to D9, D11, D12 and L18 were read and attacked by someone who had not written them. D6, D10, D15 and D16 were not attacked.

| attack | result |
|---|---|
| a made-up block under a made-up lift, on an old roster | [W1](bug-w1-block-under-a-lift.md), fixed |
| false heads from four seats with 8% of all credibility | [W2](bug-w2-heads-by-the-head.md), fixed |
| a lone block, attested to one more node | [W3](bug-w3-copied-lone-block.md), fixed since |
| an unshared vote at three nodes in an outage | [W4](bug-w4-lone-vote-in-an-outage.md), fixed |
| growth that two founders learn of late (a seed) | [W5](bug-w5-stranded-inheritance.md), fixed |
| a node cut off with three liars as the mesh grows | [L16](bug-l16-steered-in-a-minority.md), fixed in part |
| a notice or a question that names no seats | held, by reading: only liars and old pages send one, and it weighs what its sender does |
| liars who say that they are assured, or that a row is inherited | held, by reading: neither counts without an honest member |
| seed 46 of 7 nodes | traced before and after its fix: the same events, and the node now withdraws before it is fresh. The fix also held back a node whose evidence carries the row, which failed `DecisionCheckpointTest`; mended |

| changed check | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `silent_while_syncing` allows saved blocks | yes, it demanded L18 | it allowed any block. Now only one that the node listed before it stopped, or that some node listed within 10 s of its cut or stop; none after a wipe |
| `BlockCheck` at a turn to fresh | no | it missed a bare majority. Now it also fires at the first look at which a connected node keeps up, which may be 0.5 s later |
| `returns` in `lab/promises` | yes, it demanded D9 | yes. But `agreement` compared only fresh answers, so the stale ones now allowed escaped it. It now compares connected nodes too |
| `A_CONNECTED_NODE_IS_FRESH` | yes, the same | yes: `keepsUp` is the old condition |
