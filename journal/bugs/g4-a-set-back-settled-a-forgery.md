# G4: a set-back let a thief's page be settled

**Found by** [an independent review](../review-third-fixes.md).

**How it showed.** A witness missed a page in a cut of under a second, and took a thief's in its place. The thief went on for a few pages and set the log back over all of them.
The fork was proved only by the others' repair, up to 6 s after the cut. Before that, a local read gave the forgery. That took one liar among 6 seats.

**Cause.** [A page is settled](c1-pages-beyond-the-end.md#the-newest-pages-c1-moment) once there has been time to compare its news. Nobody compares news that is passed over.

**Fix.** Unsettled pages from before a set-back stay unsettled until they have been [put to the witnesses](p5-news-that-leaps-a-gap.md). At first they counted as unchecked, which caused [M1](m1-a-set-back-unchecked-true-pages.md).

**Test.** `ForgedPagesTest.norIfTheThiefSetsTheLogBack`.

**Cost.** One inventory for such a log. No format changed.
