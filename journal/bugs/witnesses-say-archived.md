# witnesses-say-archived: lying witnesses made a wiped node say `repaired`

**Found by** a model that wrote none of the code, reading the fixes of logs.

**How it showed.** In a test at 70 seats, nine witnesses said that they had archived a log. Its honest holders were down, and the node stopped waiting for it.

**Cause.** The word of most witnesses was enough, and only they and the author counted as holders.

**Fix.** While any holder is silent, keepers too, it takes the word of over f seats.

**Test.** `MostWitnessesLieTest.theirWordThatPagesAreArchivedExcusesNoneThatASilentHolderHas`.

**Cost.** With archives, a wiped node is not `repaired` while f or fewer of a log's holders answer.

The same witnesses can keep a head from turning final. That stays, since a final head must be on their disks, and it hides no entry: `theyCanKeepAHeadFromTurningFinalButHideNoEntry`.
