# allowlist-half-line

**Found by** a model that wrote none of the code, repeating the suite. `LiveAllowlistTest.linesThatAreAppendedDuringARemovalStay` failed in 7 runs of 82 on a busy machine.

**How it showed.** A removal was refused for a bad line, while another program appended only good ones, each in one write.

**Cause.** Linux shows a reader such a write page by page, so a read can end within a line. A half that parses would have been saved as a line of its own, and can name a wider network.
Reading showed a second race: a writer that opened the file just before a removal replaced it lost its line.

**Fix.** A read that stops within a line at the end of a page waits up to 250 ms for the rest. A file that grows during a removal is changed in place, where the removed line becomes a note.

**Test.** `AllowlistFileTest`. Its tests of the two races failed before. The test that found it then passed 308 runs of 308.

**Cost.** Each read of a file that really ends there, with no line break, takes those 250 ms. A writer that stalls for longer within its write still meets the race.

## allowlist-idle-writer

A writer that held the file open, and wrote nothing during a removal, lost all its later lines, since the removal had replaced the file. Now no change replaces it: a removed line always becomes a note, by one byte. `AllowlistFileTest.soCanOneWhoWasIdleAllThroughIt` failed before.

The other option was never to write the operator's file, and to keep `allow add` in a file of the node's own. Nothing tells the lines of earlier `allow add`s from the operator's, so `allow remove` would have refused them all, and a backup that is put back would have undone them. That option is used only while the file is read-only.

Removed lines stay as notes, and no longer count toward the limit. An editor that rewrites the file in place, in the microseconds between the last look at a line and that byte, can still get a stray `#`.
