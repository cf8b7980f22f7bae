# voided-outcomes-return

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** Outcomes that `--no-outcomes` had voided came back from a node that was down until they were on again.

**Cause.** Nothing in the later roster said that they were void.

**Fix.** `--no-outcomes` sets a floor for outcomes. `roster publish` refuses it unless it is after every outcome and not ahead of the mesh's time.

**Test.** `KeyReplacementTest.aNodeThatWasAwayBringsNoVoidedOutcomeBack`. `PolicyCommandsTest.turningOutcomesOffSetsAFloorWhichMustBeAfterAllOfThem`.

**Cost.** A roster setting, which older nodes ignore. The same fault for an on-call key that is added again within a day is open, as readded-key-allows-return.
