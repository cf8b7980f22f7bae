# O11: a file between two rotations was skipped

**How it showed.** A log that rotated twice before it was read lost its middle file, with no word. Found by an independent tester who followed the guides.

**Cause.** `Tail` went from the old file to the present one.

**Fix.** `RotatedFiles` finds the file that was being read, by its inode or its first bytes, plain or gzipped. Next
comes the file with the same shape of name that is later by both name and time. It takes both to agree, since reading an
old file again would count it twice. If the old file cannot be found and the sensor was not caught up, it warns.

**Test.** `RotationTest.noFileIsSkipped...`, `LogrotateTest`, `TailTest`.

**Cost.** The folder is listed at each rotation, and once a second while the new file is empty. A field more in the
state file.

## Other folders, compressors and numbers

From reading, and then with the real logrotate: files were still skipped in three cases.

- **`olddir`.** The folders directly below the log's are searched, but for those that have a log of the same name. Nothing on disk leads to any other folder, so `--olddir` names it, and the warning says so.
- **Another compressor.** xz, bzip2, zstd and lz4 are known by their first bytes, and undone by their own programs. lz4 was not tested.
- **Numbers that rise.** The next higher number is the later file if it was both made and written later. A late line changes only the second.

**Test.** `LogrotateTest`'s `otherPlacesAndCompressors` and `aFolderElsewhere...`, `TailTest.filesWhoseNumbersRise...` and the three after it.

**Cost.** The folders below are listed too, and each look into such a compressed file starts a process. An option more. If the bookmark is at a header during the upgrade, older files in those places are read
once more; only their records of the last ten minutes count. Any other compressor still gives the warning.
