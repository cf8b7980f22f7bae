# P3: liars stop the reads of an honest log by saying that they have archived it

**Open.** `ForgedPagesTest.liarsCannotStopTheReadsOfAnHonestLogBySayingThatTheyHaveArchivedIt` shows it, and is expected to fail.

At 51 seats nine liars are most of a log's witnesses. They say that they have archived its first entry, and every other node's read is a 503, though the author is honest
and seven witnesses show the page. Local reads at those still give it. The rule came with [C2](bug-c2-archived-history-rewritten.md).

Dropping the rule would bring back a wrong answer: nine honest witnesses that have archived, against a captured author and seven liars who show a forgery, send the reader just the same.

Not tried: a node keeps the last sealed header of each volume that it archives, and shows it with its claim. A page then counts if the chain leads from it to that header, which is at most 4,096 pages.
That would also let those who have archived object to a forgery, which is what is left of C2. It changes the wire and the disk.
