# far-behind-blocks: a late node began blocks that the mesh had lifted, or skipped them

**Found by** the judge of the large runs, three of which had 14 to 37 such blocks.

**How it showed.** A node that was short of CPU showed a block after its lift, or never. It said `stale`.

**Cause.** It read the votes and pages in their order, and so lived in the past. It asked for a certificate only once it had read a newer vote, and lifted nothing while it was `stale`.

**Fix.** [It asks for the newest certificate, and lifts on that.](../certificates-ahead.md)

**Test.** `TrailingNodeTest`, in which the earlier code began ten blocks after their lifts. `StaleLiftsTest` has the liars.

**Cost.** Among 1,000 seats, 25 thousandths of a core and 3.5 Mbit/s while the node is late.

**What is left.** A node that gets no certificate for 10 s still reads only the past. That can be so after a pause, where every node is late, or on a tenth of a core among 1,000. So the known issue stays for those.
