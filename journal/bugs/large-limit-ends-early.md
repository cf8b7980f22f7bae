# large-limit-ends-early: a read was cut at 100,000 entries in silence

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** `limit=200000` gave 100,000 of 105,000 entries, which by the manual meant that the log ended there.

**Cause.** `LogRoutes.read` lowered the limit.

**Fix.** A read that would be cut is a 400. A large limit on a shorter log works as before. A search has `resume`, so its bound was marked already.

**Test.** `ApiTest.aReadIsRefusedRatherThanCutAtTheMostThatAnAnswerHolds`.

**Cost.** A client that pages through a long log must keep `limit` at 100,000 or less.
