# shared-mistake-sinks-first

**Found by** a model that wrote none of the code, testing decisions on real nodes.

**How it showed.** Three of 6 seats were fooled by the same 100 prefixes within 5 s, across the turn of a minute. The first fell to 0.004.

**Cause.** A shared gain was written off minute by minute, so the first seat was alone in its minute.

**Fix.** The ledger goes by slots of 10 s, and "the same minute" became "within a minute". What is left of an error on a prefix that over f seats got wrong dates from the first of them. See [the rule](../one-rule-for-weights.md).

**Test.** `HonestSeatsTest.aSharedMistakeIsExcusedAcrossTheTurnOfAMinute`, and `WeightRuleTest` with up to 9 minutes between them.

**Cost.** A total goes through six times as many steps, though now only for seats with errors left. Its time was not measured at 3,000 seats.
