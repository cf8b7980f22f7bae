# attack-after-lift-goes-unreported

**Found by** a model that wrote none of the code, running a pilot.

**How it showed.** After `policy lift --since`, an attacker set off an alert every second at three of six sensors, and was free for 293 s.

**Cause.** `RecentReports` still counted the verdict that the lift had voided.

**Fix.** What was told before the end of a block is news again. See [lift-wakes-old-evidence](lift-wakes-old-evidence.md).

**Test.** `EndedBlocksTest.anAttackThatGoesOnAfterItIsToldAgainOnce`

**Cost.** One more verdict for each attack that outlasts its block.
