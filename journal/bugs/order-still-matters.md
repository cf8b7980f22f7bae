# order-still-matters

**Found by** the author of [the rule for weights](../one-rule-for-weights.md#left), in a test.

**How it showed.** Among 100 seats that confirmed singly, a seat with 3% errors fell to 0.18 for half an hour if its mistakes were confirmed 12 s apart from its attacks.

**Cause.** Opinions depend on the order of hearing. Their cap does not, but it counted every alleged error and only the right verdicts that quorums had confirmed.

**Fix.** For a seat whose cap is over the free errors, a node counts the singly confirmed right verdicts anew from its table, and they go into the cap. Each counts for one confirmer, and the f with the most in that minute are left out, so no more remain than honest seats confirmed. No count is kept for each confirmer, seat and slot, which had seemed necessary. After a start the count comes before the certified debts are taken over, or it would come off them twice. To count only for charged seats passed the first tests, but half an hour of ordinary errors filled the cap before any charge.

**Test.** `WeightRuleTest.threeErrorsInAHundredCostNothingWhenOnlySingleSeatsConfirm`, `SparseRightsTest`

**Cost.** While there is such a seat, passes over the table take up to 2% of the core's thread, by their budget, and one pass delays the first estimate after a start. The seat is down until the pass and its relief are done. The arena's tables for attacks, promise, caught, sparse, errors, camouflage and recovery, at 100 seats and one seed, are the same before and after.

**Left.** If hardly more than f seats confirm the attacks of a minute, little remains after the trimming, and the order still matters: among 500 seats, one with 400 verdicts a minute fell to about 0.6. Those seats could be a liar's friends.

**Later.** That is fixed, and so are two ways in which liars could empty the cap: [opinions stay](../opinions-stay.md).
