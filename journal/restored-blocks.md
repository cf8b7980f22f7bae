# Blocks from the disk

*Status: deleted design. Subject: blocks.*

## The problem

A replay on real processes reported one block lifted with no quorum of clears, during a rolling restart and after honest
credibility had fallen. We suspected `Restored`: a starting node dropped a recent block unless *f* peers held it, or the news
made it again on today's weights.

**We did not reproduce that run.** In 76 simulated runs on `52a0110`, of 10 to 40 seats with 40 rounds of restarts each (one node, a
site or all) while credibility fell to nothing, no node lost a block without a quorum of clears. A restarted node does skip the 3 s
wait for a lift, so it can be the first to lift. In 16 of the runs we also looked for a node that turned fresh with weights above
its peers', and found none.

The suspicion was right in a narrower case. If the peers that answer have lost their disks, and an accuser has been discredited
or retired, the node drops a block that the whole mesh had made (`RestartKeepsBlocksTest`). Neither test showed anything: a peer
that lacks a block may never have had the chance, and a tally on new weights says nothing of an old quorum.

## Options

| option | why, or why not |
|---|---|
| Never give up a block | The case that `Restored` is for comes back: a power loss takes a liar's deciding vote, and one node blocks alone for 70 minutes (3 seeds in 10,000, [earlier](edge-of-the-threshold.md)) |
| Count only fresh peers' denials | After a restart of the whole mesh nobody is fresh, and that is the very case |
| **Give it up only if the votes are gone** | If the verdicts reach 20% at full weight, nothing was lost, and the node keeps the block as it would after a cut |

A block that needs a retired seat's vote is kept too, and then [settled like any other](roster-in-force.md) from the instant of
a change of roster.

## What is left

A node that crossed alone, died before its call, and returns after the weights have fallen now keeps that block to itself, as one
that was cut off always did. So does one that lost a deciding vote, if discredited seats' votes fill the gap.
