# longer-life-revives-local

**Found by** a model that read the fix of [rule-change](rule-change.md).

**How it showed.** After a restart under a longer life, a node blocked a prefix again whose `local` block had ended.

**Cause.** It read its sensor's verdicts back by the new life.

**Fix.** The data folder keeps the life of the last run, and what had expired under it.

**Test.** `RuleChangesTest.aLongerLifeBringsNoEndedLocalBlockBack`

**Cost.** One small value, which a wipe loses. Such verdicts still count toward the support, since all nodes must tally alike.
