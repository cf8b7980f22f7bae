# quorums-push-out-debts

**Found by** a model that wrote none of the code, in reading.

**How it showed.** In a test, 13,000 quorums that found old verdicts right made the one lapse that had proved a liar wrong. Its late debt would have gone with it, weeks early.

**Cause.** Beyond the newest 8,192, only the newest 4,096 that judged anybody were stated again.

**Fix.** 4,096 more are, if they judge a seat with a certified late debt and find no other seat wrong. Keeping all errors first was rejected: an honest seat's right verdicts would lapse before its errors, and it would fall.

**Test.** `CertifiedOutcomesTest.quorumsThatJudgeOtherSeatsPushOutNoDebt`. On whole nodes it took too long for a test

**Cost.** Up to a third more quorums to state again. The debtors share that room, so 4,096 further quorums on their verdicts still push out the oldest.
