# forged-old-mark: a thief with most witnesses forged an old log at the upgrade

**Found by** a model that wrote none of the code, reviewing the logs.

**How it showed.** In a test at 55 seats, 9 of a log's 16 witnesses named a forged old page as its end. Every other seat took that as its first mark, and a plain read gave the forgery. A seat that started after the first final head took it too, and could not read that log.

**Cause.** Only witnesses have marks of old pages, so most of them were believed at once.

**Fix.** A first mark of an old log waits for every witness, or 2 s. Each genuine head that another witness names must be shown on the same chain. Heads from over an hour before the stop do not count, or one liar could name a page whose successors are archived.

**Test.** `OldFormatPagesTest.aThiefWithMostWitnessesGivesNoFirstMarkBeyondTheFinalHead`, and the next.

**Cost.** Such a log stays a 503 at the seats that never held it. A silent witness makes each first mark 2 s later.

**Second fix.** That left the case in which no honest witness runs. Where a log has over f witnesses, which is up to 80 seats with 16 cells, a first mark now waits until over f have answered. `norIfNoHonestWitnessRuns` shows it. Until then the seats that never held the log neither read it nor mark its new pages: at 55 seats that takes 11 of 16 witnesses, and at 80 all.

**That left it open** from 81 seats on, where all witnesses can be liars: `norWhereAllWitnessesCanBeLiars`. The old versions put a page on no other disk, so a mesh in which they lie looks like one in which their log is true. Waiting for every witness there would narrow the case, but not close it, and each dead seat would stop a fifth of the logs at 81 seats. That was not built.

**Third fix.** Those rules are gone. The stopped nodes' heads are [merged offline](../converting-once.md), one honest file stops the merge, and the result is final at every seat. `norWhereAllWitnessesCanBeLiars` passes, and `MigrationTest.oneHonestFileStopsTheMergeOfAnyNumberOfForgedOnes` has the files.
