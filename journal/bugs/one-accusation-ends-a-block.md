# one-accusation-ends-a-block

**Found by** two models that wrote none of the code, one testing the policy and one checking a record.

**How it showed.** A block that `policy lift --since` had spared ended at every node when one seat of seven accused it again.

**Cause.** The lift was judged by the newest quorum of the present, and the new verdict moved that into the span.

**Fix.** A lift goes by what was claimed by its date, or else by the verdicts up to its date. See [block origins](../block-origins.md).

**Test.** `InterventionsTest.laterAccusationsRenewABlockThatALiftHasSpared`, `aLiftThatIsPublishedLateGoesByTheVerdictsUpToItsDate`

**Cost.** For about a life after such a lift, each renewal of a spared block takes one more tally.
