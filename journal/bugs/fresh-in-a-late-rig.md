# fresh-in-a-late-rig: the judge owed blocks by a stale node's weights

**Found by** [a run of the rig](../congestion.md#a-node-that-rested-fell-behind) with a starved node. It had turned `fresh`, and lacked 96 blocks. The record was not kept.

**Cause.** The judge's, not the node's. A block is owed by the lowest weights that an honest node has shown, and in the rig only the one real node was asked. While it is stale its weights stand still, so the liars kept their full weight in the reference.
The simulated seats had meanwhile sunk them. Everyday prefixes that needed the liars' tenth were owed, and no honest seat could certify them. The rig did ask its own seats too, but only after a kill or a throttle that it had planned.

    ./repmesh bench rig --nodes 1000 --rate 200 --traffic steady --warmup 20 --seconds 30

One run each. The last four had 300 seats and the usual rate.

| what was held back | missing at a `fresh` node, from the 200 |
|---|--:|
| **The node, stopped from second 5 to 55** | **103** |
| The same, with the seats' weights | 0 |
| The node, with busy loops on its core, in the build of the first run. Five runs, in four of which the rig fell 11 to 37 s behind | 0 |
| The simulated seats' core, for 25 s | 0 |
| The whole rig, stopped for 20 s | 0 |
| **The thread that makes the trace** | **1,812** |
| The same, with each verdict counted from when a seat took it | 0 |

In the second run the simulated seats had the liars at 0.53 by second 22, and at 0.06 by second 54. That the first run had this cause is inferred from the likeness: the same command, a p99 of never, and 96 beside 105.

**A second fault.** When the trace came late, the seats still signed heartbeats, so the node was rightly `fresh`. The judge took every verdict for acknowledged when it was due, and the rig reported itself 11 ms late, since an empty queue counted as prompt.

**Fix.** The seats' weights count whenever the node is not `fresh` with all its evidence. An honest seat still counts at 0.98 at least. A verdict that a seat took over 3 s late has its 200 then, as a real node's has. Such a run fails as before, and says that the rig was late.

**Test.** `LateTicksTest`, for the second fault. The first takes a real rig.

**Wrong guess.** That the simulated seats stated watermarks for pages which their late core had not marked. Its watermark is no later than the heartbeats that it has read, so a late core makes the node `stale`.
