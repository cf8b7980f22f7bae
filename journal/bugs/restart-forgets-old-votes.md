# restart-forgets-old-votes

**Found by** a model that wrote none of the code, in reading.

**How it showed.** In a test, a vote of nearly a life's age tipped a prefix, all nodes restarted, and a quorum then found the prefix benign. The vote cost nothing.

**Cause.** Such votes outlast the evidence in a table that was only in memory.

**Fix.** A node saves those that are not scored yet, as the named value `old-votes`, within 10 s of a change. Scored ones are left out, since a restart forgets that they were. Without the value, a node starts with none, as before.

**Test.** `ScoredOnceTest.anOldVoteThatTippedAPrefixIsScoredAfterARestartOfAll`, `UnpaidLiesTest.alsoAfterARestartOfAll`, `norAfterARestartThatForgetsTheFirstQuorum`

**Cost.** Up to about a megabyte in 10 s, and nothing while no old vote tips a prefix. The votes are still lost if most nodes are wiped in those five minutes.
