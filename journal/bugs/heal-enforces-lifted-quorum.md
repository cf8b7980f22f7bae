# heal-enforces-lifted-quorum

**Found by** the simulator, once [it judged what `stale` nodes begin](../stale-is-no-excuse.md): `--scenario overload --nodes 5`, seeds 1, 5, 7 and 8 of 30, at `c70dadfb`. The three that were traced needed no overload.

**How it showed.** A prefix was accused and cleared while a node was cut off. At the heal that node enforced it as `local`, marked `stale`, until the certificate of its lift came. That took under a second among five nodes, and takes as long as the catching up does.

**Cause.** Pages and claims are fetched side by side. A quorum in the pages is enforced at once, and only a certificate lifts.

**Fix.** A node that is not current holds back a quorum that was over 10 s old when it found it: while f + 1 seats name far newer claims, and for its first 2 s. The first rule alone left two of the four seeds, since old pages can come a tick before the heartbeats that name the lift. Liars cannot prolong either.

**Test.** `LiftsInACutTest`, and the plant `enforce-lifted-quorums`.

**Cost.** At a `stale` node, a quorum that took over 10 s to build is `local` 2 s later. Nothing changes at a current node, or for a certified block.

As it first landed, it also held back for 2 s the quorums that a start recalls, which broke two tests of the suite. The rule has since been mended, and widened to [a node that reads the heartbeats as late as the pages](far-behind-blocks.md#the-second-fix-an-old-block-waits).
