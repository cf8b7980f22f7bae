# Y2: after two outages in a row, connected nodes lacked the blocks of the first

Who found it was not recorded.

**How it showed.** 7 of 16 seats were away for 12 minutes, and returned as 6 others left. They were an honest majority with the 3 that held the block, so promise 2 owed it to them. They said `stale`, and lacked it until a fourth holder was back.

**Cause.** Three holders look like three liars, and the verdicts were too old to be news. This was the rest of [D8](d8-two-outages.md).

**Fix.** Signed verdicts need no attestation. Three members cannot close a node's gap, so the 7 [recount](y1-expired-untallied.md) the pages, and agree by notices. If no more of an honest majority hold a block than can be liars, more than that many lack it, which is enough to carry it.

**Test.** `FreshButWrongTest.afterTwoOutagesInARowConnectedNodesGetTheBlocksOfTheFirst`. The simulator's referee no longer excuses such nodes.

**Cost and what is left.** As for Y1. The block comes once the pages have been read, which in a large, busy mesh takes far over 10 s. The nodes say `stale` until then.
