# far-behind-blocks: a late node began blocks that the mesh had lifted, or skipped them

**Found by** the judge of the large runs, three of which had 14 to 37 such blocks.

**How it showed.** A node that was short of CPU showed a block after its lift, or never. It said `stale`.

**Cause.** It read the votes and pages in their order, and so lived in the past. It asked for a certificate only once it had read a newer vote, and lifted nothing while it was `stale`.

**Fix.** [It asks for the newest certificate, and lifts on that.](../certificates-ahead.md)

**Test.** `TrailingNodeTest`, in which the earlier code began ten blocks after their lifts. `StaleLiftsTest` has the liars.

**Cost.** Among 1,000 seats, 25 thousandths of a core and 3.5 Mbit/s while the node is late.

## The second fix: an old block waits

That left a node that gets no certificate for 10 s, and the moment before the first one comes. On `c70dadfb` a plain pause of 25 s began all 20 lifted blocks, in two rounds of three. In an earlier tester's record of throttled nodes, 10 of 12 such blocks were certified ones.

**Fix.** [The wait after a heal](heal-enforces-lifted-quorum.md) is now one rule for all three, in `WithheldBlocks`. It covers certified blocks too, and lasts while the node trails the mesh. Any claim or honest watermark of the last 10 s ends it.

[Earlier attempts](../blocks-left-open.md#lifted-blocks-return) failed in two ways. They withheld every block for as long as the node was behind, so now a certified one waits 10 s at most. And they showed the block as the node caught up, between its certificate and its lift, so now each waits at least 2 s.
Where most seats are late a node does not count as trailing. The certificates are then as late as it is, and `local` is all that blocks.

**Test.** `LateLiftsTest.oneThatStaysBehind…`, which fails for each of its three speeds if certified blocks do not wait. The case is `decisions/pause-begins-lifted-block.py`, which held in five rounds of five. The wait after a heal may have been enough for that case: it was not run on that alone.

**Cost.** A block whose claim is already over 10 s old at a node begins up to 10 s later there. After the pause, the true blocks took 0.6 to 1.6 s, where they took 0.9 to 1.2 on other load. A current node pays nothing.

## What the large runs counted

A run of 100 nodes with a restart of all had four false blocks and a missing one. The judge dates a retried verdict from when it was due. Judged again from the 200s, at every node, four of the five were right: the clears were logged that late. The fifth was lifted 2 s before the restart, and [came back from the disks](../durable-votes.md).

## What is left

A node that stays over 10 s behind, and reads a lift over 10 s after its block, still begins that block. Until then it has the same frames as if nobody had cleared, and the block were long overdue. `LateLiftsTest.oneThatIsFarBehindCan…` shows that. So can a new key that has fetched only old claims: [seed 9300278](../simulated-overload.md#a-later-sweep).

The wait does not cover the policy. A tester once saw a thawed node show for 0.9 s, marked `stale`, a block that `policy lift` had ended.
