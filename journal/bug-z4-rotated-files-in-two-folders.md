# Z4: rotated files in a second folder were skipped

**Found by** an independent tester who attacked the fixes of the sensor, on real processes.

**How it showed.** The sensor was down over three rotations. With a folder for each day it lost 60 of 120 visits, and with the older files in `old/` 30, with no note. This is what [O11](bug-o11-a-file-skipped-between-rotations.md)'s fix left.

**Cause.** `RotatedFiles` looked for the next file only in the folder of the finished one.

**Fix.** It looks in all the folders that it searches. A file in another must be later by both time and name, and be no copy of one in the finished file's folder or beside the log. Between dated folders, the folder's name decides. If only the time says that a file is later, as for `monday/log.1` and `tuesday/log.1`, it cannot be told from an old backup: it is skipped, and the sensor says so.

**Test.** `TailTest.filesInSeveralFoldersAreEachReadOnce` and `aLaterFileElsewhereThatItsNameDoesNotPlaceIsReported`.

**Cost.** If another folder has a later file, the first 8 KiB of the rotated files in those folders are read at a rotation.
