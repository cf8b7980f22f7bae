# retention-deletes-unarchived: a quiet log was deleted, and reached no archive

**Found by** two models that wrote none of the code, one testing the operator's tools and one running a pilot.

**How it showed.** With `retain_days = 1` and a retention of 30 days, all 1,000 entries of a quiet log were deleted at every node. No archive had them, and nothing warned.

**Cause.** Two owners took pages off the disk. Archiving moved only whole volumes of 4,096 pages, and never a log's last. Expiry deleted page by page, and did not ask the archive. Once it had begun on a volume, archiving skipped that too.

**Fix.** With `archive_dir`, only the archive's thread deletes. It copies the pages that are due, reads them back from the disk, and then marks and erases them. A volume that has changed meanwhile, or an order that was taken back, is looked at again.

| option | why not |
|---|---|
| Refuse a retention shorter than `retain_days` | A quiet log's volume never fills, whatever the two are |
| Move partial volumes by age | An archived volume counts as whole, and a log's end must stay |
| Copy in the disk's chores | An archive that hangs would stop the journal from being emptied |

**Cost.** While the archive fails, nothing is deleted and the vault grows. A log whose copy has failed is tried again at the next step of the expiry, which is 6 hours at most.
Damage to a partial volume in an archive shows as a gap, and not as an error, since only a full volume's name says what it should hold.

**The first fix had a hole,** which a third model found as it tried to break it. Pages that had come by repair could still be in the journal. While the copy ran, the journal was emptied into volumes before the one that was copied, and the deletion took those too: 220 of 1,520 acknowledged entries were at no node and in no archive. After the copy the log's first page is now looked up again.

**The same mistake elsewhere.** The history of decisions deleted by the mesh's date, so a wrong date on most clocks lost it. It now asks `Expiry`, which counts only time that has run. The index of pages still goes by its files' dates, but follows from the pages.

**Test.** `ExpiredPagesTest.withAnArchiveEveryPageThatGoesIsInIt` and those after it, among them `earlierPagesThatLeaveTheJournalDuringACopyAreArchivedToo`; `HistoryFilesTest.aWrongDateInTheWholeMeshDeletesNothing`.
