# G5: a late line had a rotated file read twice

**How it showed.** From reading, and then in a test. The bookmark was at the new file's header, and a writer added a line to the rotated file, which had under 8 KiB. The sensor read all of that file again. Found by a reviewer of F5's fix.

**Cause.** [F5's fix](f5-a-bookmark-at-a-header.md) knows earlier files by their first 8 KiB. Those had changed, so the file passed for a new rotation.

**Fix.** A shorter file is also known by its inode, its length and its bytes up to there.

**Test.** `TailTest.norIsAnOlderFileThatItsLastWriterHasAddedTo`.

**Cost.** One more number in the state file for each small rotated file. The late line is not read, as before F5's fix.

**Compressed too.** That changed its inode, so it was still read twice. Now its bytes alone will do, if they go beyond the bookmark and the present file does not begin with them, since then they are no mere header
(`evenIfThatIsThenCompressed`, `anOlderFileWithOnlyAHeaderHidesNoLaterOne`). It costs a second number.
