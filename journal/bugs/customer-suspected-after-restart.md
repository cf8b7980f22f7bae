# customer-suspected-after-restart

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** After a restart, a customer of 11 minutes ago was limited.

**Cause.** Records over 10 minutes old were dropped, though customers are remembered for an hour.

**Fix.** An old record still shows customers and the services in use.

**Test.** `RotationTest.aConversationTooOldToBeEvidenceStillSparesACustomerSuspicion`

**Cost.** It reaches only as far as the replay. With `--listen` or a pipe, a restart still forgets.
