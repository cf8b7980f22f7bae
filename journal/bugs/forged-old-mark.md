# forged-old-mark: a thief with most witnesses forged an old log at the upgrade

**Found by** a model that wrote none of the code, reviewing the logs.

**How it showed.** In a test at 55 seats, 9 of a log's 16 witnesses named a forged old page as its end. Every other seat took that as its first mark, and a plain read gave the forgery. A seat that started after the first final head took it too, and could not read that log.

**Cause.** Only witnesses have marks of old pages, so most of them were believed at once.

**Fix.** A first mark of an old log waits for every witness, or 2 s. Each genuine head that another witness names must be shown on the same chain. Heads from over an hour before the stop do not count, or one liar could name a page whose successors are archived.

**Test.** `OldFormatPagesTest.aThiefWithMostWitnessesGivesNoFirstMarkBeyondTheFinalHead`, and the next.

**Cost.** Such a log stays a 503 at the seats that never held it. A silent witness makes each first mark 2 s later.

**Still open** where no honest witness answers before the log's first final head. Those seats then look like an honest mesh with a few witnesses down, and from 81 seats on all witnesses can be liars. The old versions put a page on too few disks for any rule to mend that afterwards.
