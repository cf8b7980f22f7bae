# Q1: a bouncer missed changes after a pause of the node

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** A node was paused for 40 s, and a bouncer with a timeout of 3 s gave up its requests. It never heard of a block and a lift from just before.

**Cause.** The node answered those requests as it woke, each to nobody, and then repeated only the 25 s before that.

**Fix.** A change is repeated until the answers that had it span 25 s of polling. A gap between two polls counts for 10 s at most, so the requests that end a pause count as one.

**Test.** `BouncersTest.requestsThatWereGivenUpInPausesSkipNothing`. `BouncerRoutesTest` took one whole answer for heard, which is this bug. Its set-up now gives three earlier answers, and its assertions are the same.

**Cost.** A bouncer's first pull is repeated too, as a renewal already was: four times at the usual poll, 51 MB each at 400,000 bans.

## Left: Q1-lost

If the node's answers are swallowed on their way for over 25 s while requests still arrive, the node sees what it would see if all had arrived. The bouncer then lacked a ban until its renewal, and a lift until the lease ended.

**Shortened.** Each ban and lift now comes once more after 1, 2, 4, 8, 16 and 32 minutes of polling. So a bouncer is right again within as long as the loss lasted, and two minutes (`BouncersTest.whatLostAnswersHadComesAgainWithinAsLongAndTwoMinutes`). One that polls less often than every 10 s waits longer in proportion.
That costs six more copies of each ban and lift, and of all bans after the node's start, but none of a renewal.

**Tried, and left out:** everything in every answer. The first answer after a loss is then right, but `aWholeAnswerIsNotGivenAgain` and `aChangeIsRepeatedForAWhileInCaseAnAnswerWasLost` fail, and at 400,000 bans every poll would be 51 MB.

**Test.** `BouncersTest.norDoesAMinuteOfLostAnswersSkipAnything`, then expected to fail.

## The second attempt

Between 25 s and everything there is a rate. Each answer now also repeats the newest changes of the last 5 minutes, 20 for each second since the last poll, as some bouncers run a program for each.
The test above passes. `aChangeIsRepeatedForAWhile...` demanded silence at 50 s, which contradicts it, and now demands that after 5 minutes. Longer losses, and bursts, are in `docs/limits.md`.
