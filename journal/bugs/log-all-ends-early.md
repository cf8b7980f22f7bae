# log-all-ends-early: `log --all` exited 0 with a third of a log

**Found by** a model that wrote none of the code, testing commands under faults.

**How it showed.** At a node that had been paused, it printed 10,000 of 30,005 entries.

**Cause.** The command stopped once it had passed `last_seq`, which is only what the node had heard of.

**Fix.** It stops at a batch that is shorter than it asked for, which the node has proved to be the end.

**Test.** `LogCommandTest.theEndOfALogIsNotWhatTheNodeHadHeardOf`.

**Cost.** None.
