# log-tail-is-head: `log` showed the first entries in place of the last

**Found by** a model that wrote none of the code, testing clients and connectors.

**How it showed.** After a restart in a cut, `log --local` showed entries 1 to 20 of 100.

**Cause.** It counted back from `last_seq`, as in [log-all-ends-early](log-all-ends-early.md). That is 0 after a start.

**Fix.** It reads on from there to the end, and counts back from that.

**Test.** `LogCommandTest.theEndOfALogIsNotWhatTheNodeHadHeardOf`.

**Cost.** One more read. At a node that has heard nothing, it reads the whole log.
