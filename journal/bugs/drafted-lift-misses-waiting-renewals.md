# drafted-lift-misses-waiting-renewals

**Found by** a model that wrote none of the code, trying to break the fix of [pauses and lifts](../block-origins.md).

**How it showed.** A `policy lift --since` was drafted just after 3,000 blocks had been renewed, and published 13 minutes later. Most of them stayed.

**Cause.** Renewals queue, so these were claimed after the lift's date. Only the evidence could tell them from renewals that a later verdict had completed, and it had expired.

**Fix.** A renewal states the stamp of the verdict that completed it, and a lift goes by that. A seat endorses the stamp if its evidence bears it out at 20%. A finding that adds nothing may not state an earlier one.
To lift whatever is in the span would be simpler, but brings back [one-accusation-ends-a-block](one-accusation-ends-a-block.md).

**Test.** `InterventionsTest.aLiftThatOutwaitsTheEvidenceGoesByTheVerdictsUpToItsDate`, and `BlockOriginsTest.aRenewalCannotSayThatItWasCompleteBeforeALift` for liars.

**Cost.** A renewal takes 1 to 3 bytes more in its claim and in memory, and one more tally at each seat. The time was not measured.

## What is left

A block's first claim states the stamp only if it comes 2 s or more after the block began, as in a cut or a long surge (`BlockOriginsTest.aLiftThatOutwaitsTheEvidenceEndsABlockThatWasFirstClaimedAfterItsDate`). The tally that checks the stamp also bears the quorum out, so an endorsement takes one at most.
So the same lift still misses a block that was claimed sooner, yet after its date. `BlockOriginsTest.andOneThatWasClaimedPromptly` shows it.

| option | why not |
|---|---|
| State the stamp in every claim | It passes that test. But each seat then tallies every new block again, and must wait for the verdicts that the maker had, where any quorum of its own does today. Both are on every block's path. Neither was measured |
| Lift every block that began in the span | It costs nothing, but also ends blocks whose first quorum is older than the span, and nodes of two versions would differ on them |

### The attempt

The first option was built, together with a second change: `QuorumTimes` kept the first claim's stamp, which a later renewal otherwise hides. `andOneThatWasClaimedPromptly` and `alsoIfALaterVerdictHasRenewedItWithinTheSpan` then passed, as did some 50 classes of the core's tests. It needs no new field, and a block still packs into 20 bytes.
It was taken out again, because its cost on every block's path was not measured, and the simulator's seeds were not run. The commit "State when every claimed quorum was complete" has it, and the next takes it out.

It does not cure late-lift-misses-a-quorum. Renewals queue, so a quorum in the span may never be claimed, and a life later only the logs tell of it. `aLateLiftEndsABlockThatWasRenewedInItsSpanAndAgainAfterItsDate` shows a case.
