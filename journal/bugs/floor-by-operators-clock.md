# floor-by-operators-clock

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** With the operator's clock 10 minutes fast, the steps after a theft voided the renewed policy, and no allow was taken.

**Cause.** The floor came from that clock, and the renewals' dates from the mesh's.

**Fix.** `roster publish` refuses a floor that is ahead of the mesh's time. Once that time has passed, it refuses to void renewals that were made under the present roster. Both hold with `--drop-policy`, which now names what it voids.

**Test.** `PolicyCommandsTest.aRosterFromAFastClockIsRefusedEvenWithDropPolicy`. `KeyReplacementTest.aFloorAfterTheRenewalIsAMistakeAndDroppingWhatNobodyRenewedIsNot`.

**Cost.** The roster must be made again. The check is in the command, not in `POST /v1/roster`.
