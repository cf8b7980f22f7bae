# drafted-lift-misses-waiting-renewals

**Found by** a model that wrote none of the code, trying to break the fix of [pauses and lifts](../block-origins.md).

**How it showed.** A `policy lift --since` was drafted just after 3,000 blocks had been renewed, and published 13 minutes later. Most of them stayed.

**Cause.** Renewals queue, so these were claimed after the lift's date. Only the evidence could tell them from renewals that a later verdict had completed, and it had expired.

**Fix.** A renewal states the stamp of the verdict that completed it, and a lift goes by that. A seat endorses the stamp if its evidence bears it out at 20%. A finding that adds nothing may not state an earlier one.
To lift whatever is in the span would be simpler, but brings back [one-accusation-ends-a-block](one-accusation-ends-a-block.md).

**Test.** `InterventionsTest.aLiftThatOutwaitsTheEvidenceGoesByTheVerdictsUpToItsDate`, and `BlockOriginsTest.aRenewalCannotSayThatItWasCompleteBeforeALift` for liars.

**Cost.** A renewal takes 1 to 3 bytes more in its claim and in memory, and one more tally at each seat. The time was not measured.

## What is left

A block's first claim states no such stamp, since checking it would add a tally to every new block of a surge. So the same lift misses a new block that was first claimed after its date.
`BlockOriginsTest.aLiftThatOutwaitsTheEvidenceEndsABlockThatWasFirstClaimedAfterItsDate` shows it.
