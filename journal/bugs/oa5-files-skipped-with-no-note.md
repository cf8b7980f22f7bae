# OA5: rotated files were skipped with no note

**Found by** an independent tester of the operator's tools and the connectors, on real processes.

**How it showed.** The sensor was down over three rotations whose names were of two kinds, such as `log-20270106` and `log-20270106.1`, or of which the middle one was in another folder. It lost up to 60 of 120 visits, and said nothing.

**Cause.** `RotatedFiles` looked only at names of the finished file's kind, and forgot what it had passed over once it found any later file.

**Fix.** A file with the log's name and any number or date is [placed by its records](z4-rotated-files-in-two-folders.md) if its name gives no order. One that was written in between and cannot be placed is reported.

**Test.** `RotationTest.soAreThoseWithSeveralKindsOfNames`, `TailTest.soIsOneWithAnotherKindOfNameOrBetweenTwoThatAreRead`.

**Cost.** A backup that was made in between can cause a needless note. It could also be read, until [EA2](ea2-a-backup-read-as-well.md) was fixed.
