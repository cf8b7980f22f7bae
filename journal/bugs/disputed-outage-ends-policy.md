# disputed-outage-ends-policy

**Found by** a model that wrote none of the code, testing the fix of [one-fast-clock-among-reset](one-fast-clock-among-reset.md).

**How it showed.** One fast clock took the mesh 15 minutes ahead. Its blocks stayed, but an allow, a deny and a `local` block of 10 minutes were over, at `fresh` nodes. So a partner was blocked.

**Cause.** Only pooled blocks went by the doubt of the time.

**Fix.** Allows, denies and the node's own verdicts now last longer too, and are marked `stale` likewise. What the policy holds does not depend on the doubt, or nodes that differ on it would keep each other `stale`.

**Test.** `PolicyTest.anEntryKeepsItsLengthThroughAnOutageThatTheClocksDispute`, `DisputedOutagesTest.soDoesALocalBlockUnlessItWasCleared`

**Cost.** A leap of over a day can still end an on-call allow. Earlier verdicts still leave the support, and with it their watches and limits.
