# busy-allowlist-is-not-read: a file that never rested was never read

**Found by** a model that wrote none of the code, testing clients and connectors.

**How it showed.** While a program appended five lines a second, the partner on the first line stayed dropped for all 30 s, with no warning.

**Cause.** The node waited for two looks to agree, since a file that is being rewritten is empty for a moment. That wait had no end.

**Fix.** A file that keeps changing is read all the same, and taken if it has only grown. Its last line waits, since it may be half written.

**Cost.** A removal still waits until the file rests.

**Test.** `LiveAllowlistTest.aFileThatIsAppendedToWithoutPauseIsRead`.
