# allowlist-half-line

**Found by** a model that wrote none of the code, repeating the suite. `LiveAllowlistTest.linesThatAreAppendedDuringARemovalStay` failed in 7 runs of 82 on a busy machine.

**How it showed.** A removal was refused for a bad line, while another program appended only good ones, each in one write.

**Cause.** Linux shows a reader such a write page by page, so a read can end within a line. A half that parses would have been saved as a line of its own, and can name a wider network.
Reading showed a second race: a writer that opened the file just before a removal replaced it lost its line.

**Fix.** A read that stops within a line at the end of a page waits up to 250 ms for the rest. A file that grows during a removal is changed in place, where the removed line becomes a note.

**Test.** `AllowlistFileTest`. Its tests of the two races failed before. The test that found it then passed 308 runs of 308.

**Cost.** Each read of a file that really ends there, with no line break, takes those 250 ms. A writer that stalls for longer within its write, or that holds the file open without writing all through a removal, still meets the race.
