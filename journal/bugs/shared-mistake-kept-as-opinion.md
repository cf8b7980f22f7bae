# shared-mistake-kept-as-opinion

**Found by** a model that wrote none of the code, testing decisions on real nodes.

**How it showed.** Three of 7 seats made the same mistake, and the status called it excused. The one that was contradicted first stayed at 0.10.

**Cause.** Opinions asked only once whether a mistake was shared, and the ledger that caps them had no write-offs.

**Fix.** An allegation is taken back once over f seats share it, and the cap is excused whatever the quorums' ledger is. So opinions add nothing where quorums have judged. See [the rule](../one-rule-for-weights.md).

**Test.** `HonestSeatsTest.aSharedMistakeIsExcusedForTheSeatThatWasContradictedFirst`, and `WeightRuleTest`, also with single confirmers.

**Cost.** Lies that only single confirmers find are now excused too, if they fall within a minute of a mistake of the fleet.
