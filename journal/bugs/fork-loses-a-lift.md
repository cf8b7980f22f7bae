# fork-loses-a-lift

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** While a lift waited, a liar completed a newer attack quorum at three of six honest nodes, and forked. The block never lifted, and all stayed `stale`.

**Cause.** Those three dropped the lift for an attack that had no certificate. The attack lapsed, and nothing brought the lift back.

**Fix.** Only a certified attack drops a lift. Any other sets it aside for as long as it is in the tally.

**Test.** `SplitLiftsTest.clearsThatALiarOutdoesAtSomeNodesLiftOnceItHasForked`

**Cost.** None.
