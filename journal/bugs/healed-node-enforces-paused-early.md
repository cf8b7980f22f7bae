# healed-node-enforces-paused-early

**Found by** a model that wrote none of the code, trying to break the fix of pauses.

**How it showed.** In a pause, 40 `early` blocks were cleared and accused again while one node was cut off. After the heal it was `fresh`, said `early` and dropped their packets. The others said `paused`.

**Cause.** The node got the new verdicts with the clears, so it never saw the block end, and kept its old beginning.

**Fix.** In a pause, a block with no certificate that began before its prefix's last certified clear counts from its newest verdict, like one that is seen for the first time.

**The same mistake elsewhere.** Both kinds of `local` block had it, and share the fix.

**Test.** `PauseAfterRestartTest.aNodeThatMissedTheClearsPausesTheBlocksThatFollowThem`.
