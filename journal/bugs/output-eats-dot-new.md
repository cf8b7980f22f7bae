# output-eats-dot-new

**Found by** a model that wrote none of the code, testing the newest fixes.

**How it showed.** An output named X destroyed a private key named X.new. A link to nothing was replaced.

**Cause.** [The check](output-replaces-key.md) left out the temporary file.

**Fix.** It covers that too, and refuses a link to nothing.

**Test.** `OutputFilesTest.aKeyWithTheNameOfTheTemporaryFileIsKeptToo`, which failed before.

**Cost.** None.
