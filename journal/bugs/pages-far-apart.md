# Pages far apart cost a file each

Who found it was not recorded.

**How it showed.** From reading: a liar that sent one tiny page for every second volume cost each node a file, four fsyncs and some memory, up to 250 times a second.

**Fix.** A page that is far from all others of its log is charged the time that its author would need to fill a volume (`Intake`). Four such pages may come at once.
A bound by the log's age would not do, since a liar chooses its stamps, and an old mesh allows millions of pages.

**Test.** `OldPagesTest.pagesFarApartMakeNoMoreFilesThanPagesInARowCould`.

**Cost.** A log with entries in few of its pages is repaired more slowly where too few vouch for it: a volume in 5 s, or in 100 s at 3,000 seats.

**What is left.** A liar can still make a few times as many files as an honest author at its full allowance.
