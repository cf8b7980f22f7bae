# renewal-opens-a-pause

**Found by** a model that wrote none of the code, testing connectors and the policy.

**How it showed.** A second pause continued one that had ended. `policy renew` and a roster without one key then released all that the first had held back.

**Cause.** The start came from the ended entry, which was neither renewed nor missed. It is also forgotten after a day, so a chain of three days would have opened too.

**Fix.** A pause by several keys, and its renewal, state the start that they continue. `roster publish` counts the ended pause as lost if one that stays still needs it.

**Test.** `InterventionsTest.aRenewedPauseStillContinuesOneThatHasEnded`, `aRosterThatWouldVoidTheStartOfAPauseIsFoundOut`

**Cost.** None.
