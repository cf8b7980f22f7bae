# Z4: rotated files in a second folder were skipped

**Found by** an independent tester who attacked the fixes of the sensor, on real processes.

**How it showed.** The sensor was down over three rotations. With a folder for each day it lost 60 of 120 visits, and with the older files in `old/` 30, with no note. This is what [O11](o11-a-file-skipped-between-rotations.md)'s fix left.

**Cause.** `RotatedFiles` looked for the next file only in the folder of the finished one.

**Fix.** It looks in all the folders that it searches. A file in another must be later by both time and name, and be no copy of one in the finished file's folder or beside the log. Between dated folders, the folder's name decides. If only the time says that a file is later, as for `monday/log.1` and `tuesday/log.1`, its records decide. It is read if its first records are later than the last write to the file before, and the next file's are later than its own last write. An old backup fails the first, and another log mostly one of the two. Otherwise it is skipped, and the sensor says so.

**Test.** `TailTest.filesInSeveralFoldersAreEachReadOnce` and `aLaterFileElsewhereThatItsNameDoesNotPlaceIsReported`; `RotationTest.filesWhoseNamesGiveNoOrderAreReadInThatOfTheirRecords`.

**Cost.** If another folder has a later file, the first 8 KiB of the rotated files in those folders are read at a rotation, and 64 KiB of one whose name gives no order. Another log of the same name there is read if it happens to fill a gap in time.

## Left: Z4-late

Such a file was still skipped if most of its first records were dated before the last write to the file before it, as long flows can be.

**Tried, and left out:** going by the time of writing alone. Old backups and other logs are then read, and `filesWhoseNamesGiveNoOrder...` and `aLaterFileElsewhere...` fail.

**Fix.** First find the next file that is placed for sure. A late file is read if its last write lies before that one's records, so in a time that nothing else covers, and it is a copy of no file in reach. A backup of a file that is gone passes too, but records over 10 minutes old do not count. A file that overlaps the next one is still skipped, with a note: [the limit](../../docs/limits.md#at-the-sensor). So is one whose times cannot be read.

**Test.** `RotationTest.aFileWhoseRecordsWereWrittenLateIsPlacedByItsLastWrite` and `aBackupOfAnOlderFileIsNotReadThoughItWasMadeInTheGap`.
