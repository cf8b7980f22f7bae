# first-confirmer-loses-say

**Found by** the property test of [the rule](../one-rule-for-weights.md).

**How it showed.** The first seat to confirm that 100 attacks were over lost its say, and a quorum that needed it then caught no liar.

**Cause.** It contradicts a quorum until others follow. That debt was then excused, but a certified debt of say had no relief, and fell by only 5 errors a minute. If the first quorum needed that say, the prefix was never judged again.

**Fix.** It is relieved like the others, and a quorum that was seen goes on judging confirmers.

**Test.** `WeightRuleTest.theFirstToConfirmThatAnAttackIsOverHasItsSayBackOnceOthersFollow`

**Cost.** None.
