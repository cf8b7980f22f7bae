# E10: dated files that shared a state were read twice

Who found it was not recorded.

**How it showed.** From reading, and then in a test. `sense --state S` was run on three files with a date and a time in their names, in turn. The second run read the third file too, so its verdicts were logged twice.

**Cause.** The first file passed for a rotation of the second, and [all that came after it](o11-a-file-skipped-between-rotations.md) for later rotations.

**Fix.** If the log's own name is of the same series, only files that lie between the two by name are read.

**Test.** `TailTest.datedFilesThatShareABookmarkAreEachReadOnce`. **Cost.** None.

**Left.** A state holds one place. Files that are given out of order each need their own, as they have by default.
