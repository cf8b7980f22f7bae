# new-hold-hides-quorum

**Found by** a model that wrote none of the code, testing the fix of [rule-change](rule-change.md).

**How it showed.** After a longer hold, `fresh` nodes answered `none` with a support of 36%.

**Cause.** Any quorum that began within a block that had run out was taken for spent, even if a new verdict completed it.

**Fix.** A quorum is spent only if it was complete, and its own block would have run out, before the roster took effect. A shorter span spends none.

**Test.** `RuleChangesTest.aVerdictFromTheLastSecondsOfABlockCountsTowardTheNext`

**Cost.** One more tally for such a prefix.
