# O11: a file between two rotations was skipped

**How it showed.** A log that rotated twice before it was read lost its middle file, with no word.

**Cause.** `Tail` went from the old file to the present one.

**Fix.** `RotatedFiles` finds the file that was being read, by its inode or its first bytes, plain or gzipped. Next
comes the file with the same shape of name that is later by both name and time. It takes both to agree, since reading an
old file again would count it twice. If the old file cannot be found and the sensor was not caught up, it warns.

**Test.** `RotationTest.noFileIsSkipped...`, `LogrotateTest`, `TailTest`.

**Cost.** The folder is listed at each rotation, and once a second while the new file is empty. A field more in the
state file.

**What is left.** Files in another folder (`olddir`), or compressed by another program than gzip, give only the warning.
A rotator whose small numbers rise with time has its middle files skipped.
