# retired-as-a-cut-begins: a retired author was taken to have stopped

**Found by** the author of the rule, trying to break it.

**How it showed.** Four of 7 seats were retired just after a cut had begun. They went on acknowledging, and the others ended their logs early.

**Cause.** A key that was linked and lately heard at its retirement was taken to have got the roster.

**Fix.** The author says so itself. It stops acknowledging, and sends a farewell with its last page. A node that lacks that word, or that page, does not take the log to have stopped.

**Test.** `TakeoverTest.aLogDoesNotEndIfItsAuthorNeverGotTheRosterThatRetiresIt`.

**Cost.** One message. A retired key keeps its links for up to a second, on which nothing else is heard, and new keys wait as long for theirs.
