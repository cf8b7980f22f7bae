# behind-scores-nothing

**Found by** the author of [the rules for a late node](../late-node.md), in reading.

**How it showed.** Seven overloaded nodes in memory stayed fresh, and a liar caught on 100 lies had not fallen after 30 s.

**Cause.** A node that was behind scored nothing.

**Fix.** It scores one step a tick, and works on late outcomes once a second. The liar falls in 6 s.

**Test.** `BusyNodesTest.aMeshThatStaysBehindStillSinksALiar`. None covers late outcomes under load.

**Cost.** A few milliseconds of each tick at a node that is short of time, while confirmations wait.

**Left.** Old verdicts that tipped a prefix are kept only in memory, so a restart of most leaves them unscored (restart-forgets-old-votes). The search for the outcome finds them, but excuses them, since over f seats were wrong. Refilling five minutes more would cure it, at half as much evidence again. That was not built. They are [saved](restart-forgets-old-votes.md) instead.
