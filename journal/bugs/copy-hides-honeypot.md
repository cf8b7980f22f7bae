# copy-hides-honeypot

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** A completed connection to a honeypot gave no verdict: behind a port forward, after a one-sided tap's record, or 4 s after a login elsewhere from the same port.

**Cause.** [The rule for copies](one-connection-counts-twice.md) dropped the later record before any detector saw it, even if it proved more or named another host.

**Fix.** The reader passes it on as a `LoginCopy`. It counts for honeypots, and shows which services are in use. The same mistake held proven guessing at 0.75 if a one-sided tap came first, so the first completed record now counts among the proven guesses.

**Test.** `TrimmedAndDoubledLogsTest.anEarlierRecordHidesNoVisitToAHoneypot` and `aOneSidedTapNeitherWeakensNorDoublesProvenGuesses`, which failed before.

**Cost.** A completed login takes two of the table's 262,144 places.
