# E6: a hung enforcer showed nowhere

**Found by** [an independent review](../review-time-and-edges.md).

**How it showed.** From reading, and then in a test. While its device or its ledger hung, the status and `repmesh_enforcer_up` said that all was well, and `allow add` gave no warning.

**Cause.** The enforcer's own thread wrote its health, after each step.

**Fix.** Whoever asks also sees since when the step has run. After 10 s that is the enforcer's problem, until the step ends.

**Test.** `EnforcerTest.anEnforcerThatHangsShowsUntilItGoesOn`.

**Cost.** None.

**Left.** A device that hangs is shown, not mended. A ledger [no longer holds up its enforcer](f3-allow-on-a-hung-disk.md). An `allow add` in those first 10 s gives no warning.
