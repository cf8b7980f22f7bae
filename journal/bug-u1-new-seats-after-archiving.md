# U1, U5: after archiving, new seats and restored backups left `short_of_copies` on. Fixed in part

Found by an independent tester of operations, on real processes.

**How it showed.** Three seats had archived a log's first volume. U1: three were added and one old seat was retired. U5: two in turn got back a backup from before the archiving. Every node then named the log in `short_of_copies`, for good.

**Cause.** A node took pages as archived [only from most of the present witnesses](bug-c8-archiving-spoiled-the-count.md), and new seats that were half of those never had that word.
A restored node did take it, but still held the first pages, so it never passed it on.

**Fix.** A witness counts as a copy if more seats than can be liars, and at least two, say that they have archived, once it has asked every seat and fetched all that any gives.
And an inventory leaves out what a node holds of pages that it knows to be archived.

**Tests.** `OldPagesTest.newSeatsCountAsCopiesThough...` and `backupsFromBeforeArchiving...`.

**Cost.** Pages that few have archived, and that no seat in reach gives, can count as archived at new seats while one that has them is away. They are in an honest node's archive.

## Left: U1-many

If so many seats are added at once that those who archived could all be liars, the new ones count as no copy (`OldPagesTest.soDoTheyIfThoseThatArchivedCouldAllBeLiars`: 3 seats become 17).
From reading, so it is above 75 seats if a roster moves most of a log's witnesses. No entry is lost. Nothing was built for this.
To try: the word of most witnesses of the earlier roster, for the count of copies alone. An inventory would have to tell that word from a proof.
