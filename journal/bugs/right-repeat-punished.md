# right-repeat-punished

**Found by** a model that wrote none of the code, testing decisions on real nodes.

**How it showed.** A sensor repeated 60 verdicts that a quorum had confirmed. When the hosts were confirmed clean it fell to 0.10, with 60 right verdicts and no wrong one.

**Cause.** Opinions scored each verdict again, by their own rules, and did not know that its claim had been scored right. The quorums' ledger had the same fault once the attack's confirmations had expired, and for a seat that first saw the attack after its quorum.

**Fix.** What quorums score also cancels allegations. Scores are kept while any repeat is in the evidence. Where opposite quorums are under 11 minutes apart, neither side is wrong. See [the rule](../one-rule-for-weights.md).

**Test.** `HonestSeatsTest.repeatsOfConfirmedVerdictsCostNothingWhenTheAttackIsOver`, and `WeightRuleTest`.

**Cost.** Scores of a prefix can stay in memory twice as long. A verdict that is repeated over 11 minutes after the first is still a new claim, which needs its own confirmation.
