# Three judges that were wrong, and two attacks that the simulator lacked

*Status: stands. Subject: testing.*

At `44783acd` the judges blamed nodes that had done right, and the seeds found none of the known losses. Both make a sweep worth little.

## FreshnessJudge

`CheckIT` failed once with `no_stale_confirmation`. The judge looked at each node once a second, and took two looks that were not fresh for one spell.
But a restarted node can be fresh for 0.1 to 0.8 s between them, and may then take a confirmation. A made-up history of that kind was judged as the violation. That this was the failure in CI is an inference, since that history was not kept.

| option | why, or why not |
|---|---|
| Judge only after 30 s of a cut, as `check.py` does | No longer sees a syncing or briefly stale node that takes a confirmation |
| Look more often | Only makes the false alarm rarer |
| Read the node's history of conditions | It is in the mesh's time, and the checker's own clock is the only one that it trusts |
| **Read a counter of changes** | Chosen. If `repmesh_freshness_changes_total` is the same before and after a look that is not fresh, the node was not fresh in between |

A counter of the times that a node *turned* fresh would not do: the node can be fresh at the first reading, and stale by the look. A history that was recorded without the counter is judged by the 30 s alone.

## UnseenSleep

Seeds 960568, 960673 and 960674 had a block outlast its end, marked `stale`, by the length of a suspension. [That is a limit](../docs/limits.md), which the judge excused only while every seat that was up slept.
A seat that has restarted does not know the time either. A suspension now counts if at some moment of it no more than f honest seats were awake with the time. An unmarked block gets no excuse, as before.

The first try still failed seed 960673. The triage had called its third seat "away", which was read as down. The second try took it to be cut off, and failed too. It was paused, and so knew the time but could tell nobody. A seat now counts only while it runs, in reach of most.
That seat then ended the block, took the doubt, and began it again, marked. So the excuse now also covers the beginning of a block.

## WriteCheck

In seed 971296 a one-way cut held two receipts until the heal, and one of their seats had lost power by then. The judge timed that seat's silence from the cut's start, and so found too few seats for the 200.
A seat now also counts if a frame of the author has reached it since the post, and one has come back after that. Any frame from the seat would not do: behind a one-way cut a seat is heard and gets nothing.

## Two scenarios

| scenario | what it does |
|---|---|
| `three-sides` | The honest seats are cut into three to six sides, each with a part of a bare quorum. Liars keep each part from one side only, so all are acknowledged and no node has them all. Mostly they then carry nothing for a while |
| `thief-in-a-change` | An author and W − 1 seats acknowledge a page behind a cut. Its key is stolen and used on the other side, where the operator retires or adds seats until that side has W. The thief signs another page. After the heal the true one must be read everywhere |

Seeds 1 to 40 on the core of `44783acd`, as in `./repmesh simulate --scenario three-sides --nodes 11 --seeds 1..40`:

| seats | 6 | 7 | 11 | 16 | 21 |
|---|--:|--:|--:|--:|--:|
| `three-sides`: fresh without a due block | 26 | 28 | 25 | 19 | 20 |
| `thief-in-a-change`: an acknowledged entry is altered or lost | 19 | 18 | 23 | 21 | 21 |
| `thief-in-a-change`: fresh without a block | 1 | 2 | 15 | 17 | 16 |
| `thief-in-a-change`: the roster waits for 20 s | 18 | 13 | 0 | 0 | 0 |

The last row is no loss. It breaks the old rule that the dead never hold up a retirement, which a handover gives up.

The old seeds could not find these. Their liars passed all pages across a cut or none, other traffic gave the cut away, and keys were stolen only in a settled mesh.
The judge of custody also needed a change. It forbade any honest seat to store a rival of an acknowledged page, which a seat that never saw the true one cannot know. The scenario names those seats. They may store it, but never give it in a read.

## In the random seeds

A quarter of the seeds of up to 16 seats now end with each attack, among whatever liars and past the seed has left. That comes after all else, so each seed keeps its earlier steps.
Seeds 971001 to 971100 had all passed at `44783acd`. With these endings 15 fail on that core, of the 99 that finished in the 500 s allowed: 7 by a forgery in a local read, 1 fresh without a due block, and 7 by a roster that waits.
