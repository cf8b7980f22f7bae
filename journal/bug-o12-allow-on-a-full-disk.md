# O12: `allow add` was refused on a full disk

**How it showed.** The node went on dropping, and `allow add 0.0.0.0/0` failed.

**Cause.** The file was written first, and the list read back from it.

**Fix.** The network is put in force first. If the file cannot be written, or has a bad line, it stays in memory and is
saved as soon as it can be. The answer has `saved: false` and a warning, and so has the status.

**Test.** `LiveAllowlistTest.whatCannotBeSaved...` and `aBadLineInTheFile...`.

**Cost.** Two fields more in the answer.

**What is left.** A restart before it is saved forgets it. A list enforcer whose own file is on the full disk cannot
replace that file, and says so.
