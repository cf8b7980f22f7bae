# feed-state-pipe-hangs

**Found by** a model that wrote none of the code, reading the fixes of the outputs.

**How it showed.** `repmesh feed --state` with a named pipe never started, and said nothing.

**Cause.** It read the file before the check that an output is a plain file.

**Fix.** It reads only a plain file, so the check refuses any other.

**Test.** `FeedCommandTest.aPipeIsRefusedAsAPlace`, which failed before.

**Cost.** None.
