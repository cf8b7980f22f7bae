# V12: a lift waited for seats that had just joined

**Found by** an independent check on real processes.

**How it showed.** On real nodes with the scaled profile, the roster grew from 20 to 25 just as ten seats cleared a block. All nodes lifted after 34 s, once the new seats had written, and said `stale` meanwhile.

**Cause.** A witness's answer [counts only for the logs that it names](t1-topped-up-clears.md#witnesses-answered-for-logs-that-had-answered-them-t1-late-relay), and was given once in a term. Nobody had named the new logs, and they were enough for a quorum.

**Fix.** A witness that is given other logs reads for its open contests again. It answers again if a log that it witnesses has neither answered nor been named (`Contests.leavesOutALog`).

**Test.** `SilentReportersTest.aLiftDoesNotWaitForSeatsThatJoinAsItsClearsCome`. The real run has not been repeated.

**Cost.** Up to one more answer from each seat for each contested block, at a change of roster.

**Left, by reading.** Nodes that have lifted already do not answer again.
