# restart-sweeps-too-soon

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** With 250,000 watches, `early` and `local` blocks passed for seconds after a restart.

**Cause.** The node said that it had caught up before it had tallied its evidence or looked at every watch, and after 10 s in any case.

**Fix.** It waits for both, or for a life. So that lifts do not wait as long, the ledger marks the node's own blocks, and the others go within 10 s of turning fresh.

**Test.** `FirstSightTest.aNodeHasItsEarlyBlocksBackWhenItSaysThatItHasCaughtUp`, `EnforcerTest.aFreshNodeTakesBackALiftedBlockAndKeepsItsOwnUntilItHasCaughtUp`

**Cost.** An own block that ended while the node was down stays until then. With both ledgers lost, so does a lifted one.
