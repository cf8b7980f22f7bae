# O15: a compressed file was logged twice

**Found by** the outside checks of `237feff`.

**How it showed.** A second `sense` of a `.gz` with the same state posted its verdicts again.

**Cause.** It was read as a pipe, with no bookmark.

**Fix.** It is read as any file, by its position in the content.

**Test.** `RotationTest.aCompressedFileIsNotReadTwice`.

**Cost.** A run that resumes inflates the file up to its bookmark twice.

**What is left.** Nothing.
