# F5: a rotated file was skipped after a bookmark at its header

**Found by** [an independent review](../review-older-fixes.md).

**How it showed.** From reading, and then in a test. A sensor stopped when its log held only a header. The log grew, was rotated and compressed. The next run skipped that file, with no word.

**Cause.** The new file began with the same header, so it passed for the file of the bookmark.

**Fix.** If the inode has changed and the bookmark is within the first KiB, a rotated file that begins alike comes first.

**Test.** `TailTest.aNewFileWithTheSameHeaderIsNotTakenForTheOldOne`.

**Two rarer cases.** A file was still skipped if the log was rotated twice, or was copied, emptied and given its header again. So a bookmark within the first KiB now lists
a fingerprint of each file that was rotated before. The oldest rotated file that is not on the list, and is no mere copy of the present one, is the bookmark's
(`TailTest.afterABookmarkAtAHeader...`, `norIsOneMissed...`, `anOlderFile...`). That needs no clock and no inode.

**Cost.** A field more in the state file. Each time that it reads within a log's first KiB, the sensor reads 8 KiB of every rotated file.
If the log only got another inode or device number while the bookmark was at its header, the last rotated file is read again. Only its records of the last ten minutes count.

**Left.** The list covers files that are named like the log, with a number or a date after it, as logrotate names them. Others go by the first fix alone.
