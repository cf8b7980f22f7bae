# slow-receipts-stop-checks: a slow witness escaped the spot checks

**Found by** the model that made the judges stricter.

**How it showed.** With 2 of 6 seats dead, a witness that gave late receipts and kept no pages was never warned of.

**Cause.** No check was made while storing was slow, nor of a page that was not final. That witness could bring about both.

**Fix.** Checks go on, of any page that has been stored for 30 s. Slow storing excuses a failure only if the check before failed too, as in an overload.

**Test.** `WitnessAuditTest.soIsOneWhoseReceiptsAreLate`.

**Cost.** One small question every 5 s while storing is slow.
