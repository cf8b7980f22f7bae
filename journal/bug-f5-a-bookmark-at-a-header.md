# F5: a rotated file was skipped after a bookmark at its header

**How it showed.** From reading, and then in a test. A sensor stopped when its log held only a header. The log grew, was rotated and compressed. The next run skipped that file, with no word.

**Cause.** The new file began with the same header, so it passed for the file of the bookmark.

**Fix.** If the inode has changed and the bookmark is within the first KiB, a rotated file that begins alike comes first.

**Test.** `TailTest.aNewFileWithTheSameHeaderIsNotTakenForTheOldOne`.

**Cost.** If the log only got another inode or device number while the bookmark was at its header, the last rotated file is read again. Only its records of the last five minutes count.

**Left.** A header cannot tell files apart. After such a bookmark, a file is still skipped if the log was rotated twice, or was copied, emptied and given its header again.
