# H7: contests used up honest quotas

Who found it was not recorded.

**How it showed.** Above 300 seats, every seat answers each contested block twice in 5 minutes, out of its quota. That is eight units in a life, for one of each liar's. Answers could take 400 items of every page whatever was left,
over three times what the quota gains at 3,000 seats. So the seat would refuse its own sensor, and then have no room to tell what it had held back.

**Fix.** Once half of the quota's burst is spent, answers get a quarter of its rate (`Quota.answerRoom`). Those that a lift waits for go first.

**Test.** `AnswersToClearsTest.contestsDoNotUseUpTheQuotaThatVerdictsNeed`.

**Cost.** At 3,000 seats, after a burst of 6,000, about 20 lifts a second are answered while sensors use the rest of the quota (arithmetic). Each is up to six times as dear while many seats have not answered. More wait, and nodes say `stale` meanwhile.
