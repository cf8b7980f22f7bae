# restart-lacks-watches: a restarted node denied watches, and did not say `partial`

**Found by** a model that wrote none of the code, checking a record of clients' requests against the promises.

**How it showed.** Among 400,000 watched prefixes, a node that was restarted cleanly answered `none` for 1 to 2 s, with `stale` and `partial` both false. Among a million that lasted 4 to 6 s.

**Cause.** `partial` went by the pages that the node held. The pass over the loaded runs, which finds their watches, had not ended.

**Fix.** A node is also `partial` while it owes a tally that is over 10 s old, which the one from its start always is. That covers any other pass that runs so late.

**The same mistake elsewhere.** The watermark, and so `/readyz`, already waited for that pass.

**Test.** `LoadedEvidenceTest.aNodeIsPartialUntilItHasGoneThroughThem`, which plants the owed pass, and the case of that name.
