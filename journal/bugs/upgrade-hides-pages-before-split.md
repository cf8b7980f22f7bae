# upgrade-hides-pages-before-split: after the upgrade, the entries before a split stayed unreadable

**Found by** a model that wrote none of the code, testing [the new count of marks](../acknowledging-on-w.md#the-upgrade).

**How it showed.** A log was split at entry 11 just before the upgrade, when only 5 were final. Afterwards a read of the first 10 was a 503 for good.

**Cause.** An upgraded seat endorsed no head below its mark, and every mark was beyond the split.

**Fix.** That holds only in checkpoints whose hash is even, and only those end the old counts. A liar who picks the hash gains nothing, since either kind is sound.

**Test.** `InheritedLogsTest.thePagesBeforeASplitStillTurnFinal`.

**Cost.** The old counts last two checkpoints on average, not one.

**A later review** by another model tried to delete either half. With floors in every checkpoint that test fails, and with none `checkpointsOfThePageBeforeDoNotMakeTheSmallerCountSuffice` does. Both stay.
