# U1, U5: after archiving, new seats and restored backups left `short_of_copies` on

Found by an independent tester of operations, on real processes.

**How it showed.** Three seats had archived a log's first volume. U1: three were added and one old seat was retired. U5: two in turn got back a backup from before the archiving. Every node then named the log in `short_of_copies`, for good.

**Cause.** A node took pages as archived [only from most of the present witnesses](c8-archiving-spoiled-the-count.md), and new seats that were half of those never had that word.
A restored node did take it, but still held the first pages, so it never passed it on.

**Fix.** A witness counts as a copy if more seats than can be liars, and at least two, say that they have archived, once it has asked every seat and fetched all that any gives.
And an inventory leaves out what a node holds of pages that it knows to be archived.

**Tests.** `OldPagesTest.newSeatsCountAsCopiesThough...` and `backupsFromBeforeArchiving...`.

**Cost.** Pages that few have archived, and that no seat in reach gives, can count as archived at new seats while one that has them is away. They are in an honest node's archive.

## Many seats at once (U1-many)

**How it showed.** So many seats were added at once that those who had archived could all be liars: 3 became 17. The new ones counted as no copy.

**Fix.** For the count of copies alone, a witness takes the word of most of those who were witnesses when the last archived page was stamped, and at least two (`LogCopies.onceArchivedUpTo`). It must have asked every seat, and fetched all that any gives.
An inventory has that in a number of its own, so it vouches for no page and tells no reader that one is archived. More seats than can be liars pass it on to a disk that is replaced.

**Tests.** `OldPagesTest.soDoTheyIfThoseThatArchivedCouldAllBeLiars` and the one after it. Above 75 seats the same rule applies, and no test shows it.

**Cost.** Liars who are most of an earlier roster's witnesses can keep `short_of_copies` off for pages of that time which nobody gives, also once they are retired. The new seats must hear the old ones before those are retired.
One more number for each log in an inventory (`repmesh/17`), and the named value `once-archived-REPORTER`.
