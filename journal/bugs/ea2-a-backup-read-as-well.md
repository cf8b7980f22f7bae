# EA2: a backup of the log was read as well as the log

**Found by** an independent tester who attacked the fixes of the connectors, on real processes. [OA5's fix](oa5-files-skipped-with-no-note.md) widened it.

**How it showed.** The sensor was down over two rotations, and between them someone ran `cp conn.log conn.log-20270106`. A host's 12 refused tries counted as 24, and it was accused of a scan.

**Cause.** `RotatedFiles` knew a copy only if it was the start of the present file.

**Fix.** A file is a backup if all its bytes are the start of the file that was read last, or of the first later one that would be read without it. It is passed over with no note, compressed or not.

**Test.** `RotationTest.aBackupOfTheLogIsNotReadAsWell` and `norDoesItHideAFileThatWasRotatedBeforeIt`.

**Cost.** Rotated files are compared up to their first difference, so a backup is read through.
