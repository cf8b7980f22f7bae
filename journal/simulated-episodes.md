# Making the simulator find what outsiders found

*Status: stands. Subject: testing.*

**The problem.** Ten thousand seeds passed, and tests from outside then broke all four promises. Two things were wrong with the
simulator. Its faults were single and independent, and it changed the roster only by one honest seat, in a settled mesh. And its
checks excused a mesh that did nothing: a node was *connected* only through seats that could write, and a block was due only at the
lowest weights that any node had shown. So a mesh that had stopped, or had sunk its own seats, owed nothing.

**Options.**

| option | why, or why not |
|---|---|
| More seeds of the same | The second restart that forked a log needs a certain island, a wipe, a move across the cut and a restart, in that order. The other failures could not be drawn at all, or would have been excused. |
| A named scenario for each failure | It finds that failure and not its neighbours, since no other fault or trick comes with it. |
| Episodes, drawn among the ordinary faults | Chosen. Each has its sizes and times drawn, and meets every trick and fault in some seed. |

The checks now follow from the rules, and not from what nodes show: [the list](../docs/testing.md#invariants).

**On the old core** (`52a0110`, simulated, seeds 1 to 600 of the first version of these episodes). A seed stops at its first failure, so
the common ones hide some of the rare ones. Seeds are counted by invariant and episode, and were not each traced.

| defect | broke | seeds | such as |
|---|---|---|---|
| retired liars block a partner | `ONLY_A_QUORUM_BLOCKS` | 5 | 17, 80 |
| a second restart forks a log | `NO_HONEST_NODE_FORKS` | 4 | 406, 416 |
| restarts in an outage stop the mesh | `A_CONNECTED_NODE_IS_FRESH`, `CONNECTED_NODES_AGREE` | 22 | 48, 94 |
| a grown mesh cannot block | `A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS`, `A_FRESH_NODE_HOLDS_WHAT_IT_MISSED` | 38 | 15, 22 |
| fooled sensors lose their weight | `A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS` | 27 | 39, 150 |

Replacing disks did not fail there: a simulated log is so short that it is repaired before the node can write.

**On the mended core** they found three more.

- A new key for a seat that had forked brought the old key's verdicts back, of which each node held a different part.
  Verdicts are now [filed under their key](roster-in-force.md).
- A node's own opinions undid each alignment of credibility, so it stayed up to 18% off on a seat, and blocked alone.
- A wiped node said `repaired`, with no warning, while a cut hid the last pages of its own log.

**Wrong guesses.** A majority always has a node that stored an acknowledged verdict: not if that node is the one that was wiped. And
a block of an old roster always spreads or is withdrawn: not if half the seats have only just started. Both are now stated exceptions.

**Cost.** Runs of a quarter of an hour were one seed in eight and 45% of the time, most of it the core's sweeps over old evidence. We cut
them to one in thirteen, with stories only near a fault. A review counted that as a sixth of their former load, for no reason but cost, so they are as they were.
