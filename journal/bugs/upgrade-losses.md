# upgrade-losses

**Found by** a model that wrote none of the code, reviewing the documented limits. It was first [fixed in part](../blocks-left-open.md#upgrade-losses).

**How it showed.** Five of seven nodes lost their data at the upgrade. All were `fresh` without a block that the other two had.

**Cause.** The watermarks of wiped seats passed for the word that there is no such block, so its holders gave it up.

**Fix.** A seat that began with nothing states no watermark while over f seats stand by inherited blocks. Those keep them, and all say `stale` until the blocks end. New blocks are still certified.
A seat that was wiped at the upgrade has also forgotten, so five that start first wait for the rest.

**Test.** `UpgradedFindingsTest.aBlockOfAllOutlastsAnUpgradeInWhichFiveOfSevenLoseTheirData`, and the three after it

**Cost.** A flag in the heartbeat, and `stale` for up to a life and a hold. Liars can cause that if wiped seats and honest holders of an outdated block are W − 2f. A seat that was wiped at the upgrade counts toward W only once it has caught up.

**Second fix.** The flag is gone. A wiped seat has forgotten until some progress is certified, which guards debts and lifts too, and [the merged heads](../converting-once.md) give it what over f disks had. Tests: `aDebtOfAllOutlastsItToo`, `theMergedHeadsGiveTheWipedTheBlocksLiftsAndDebtsOfTwoDisks`.
An old backup still looks like an intact disk, so without the merged heads a finding needs over 40% of the disks.
