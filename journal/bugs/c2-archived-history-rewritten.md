# C2: a captured seat rewrote its archived history

**Found by** the outside checks of `237feff`.

**How it showed.** Witnesses took another page in place of one that they had archived, served it, and at the next `archive move` put it over the true one.

**Cause.** A witness took any sealed page whose number it did not hold. The later record in a volume counts. `archive read` checked seals and no chain.

**Fix.** No page is taken in place of an archived one. A log's witness fills a gap that is over a minute old on the author's word only if the page after the gap names that page.
The archive keeps the page that it has. `archive read` fails on pages that are not one chain, or on which two nodes' archives differ.
A node that is asked for entries says if it has archived them, since it can then no longer object to a forgery. It shows the first page that it still has, and a read gives only a page that [leads to that one](p3-liars-say-archived.md). If more say so than can be liars, or the reader itself, the read is a 503.

**Tests.** `RewrittenHistoryTest.pagesThatHaveLeftADiskCannotBeReplacedByTheirAuthor` and `whatTheWitnessesHaveArchived...`; `ArchiveKeepsTheRecordTest`.

**Cost.** Entries that more seats have archived than can be liars are read from the archive, even if the author still has them. `Fetched` has two more fields (`repmesh/14`).

**What is left.** A forged page in an archived place is refused, but brands the key only if it contradicts a page that is still held: the node has nothing else to compare it with.

At first, those who had archived counted only if they were most witnesses. So a thief and the other witnesses outvoted them (C2-outvoted). Now one is enough:
`ForgedPagesTest.liarsDoNotOutvoteWitnessesThatHaveArchived`, `oneSeatThatHasArchivedIsEnoughToStopAForgery`.
