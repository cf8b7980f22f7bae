# captured-witnesses-stop-writes

**Found by.** A model that wrote none of the code, [reading the changed tests](../reading-the-changed-tests.md). It was listed with no test.

**Seen.** Among 30 seats, 12 witnesses of a log failed before its last pages were final. A post after 4 minutes got a 200. One after 16 minutes got a 503, with 60% of the seats up and no liar.

**Cause.** On the second path a seat stands in for absent witnesses by storing every page since the final head. It took those only from gossip's spool, and gave up at one that had expired there.

**Fix.** It fetches such pages from their holders, 16 at a time, as it does any page that somebody waits for.

**Cost.** Each seat then fetches and keeps all of that log since its final head. After a long time, posts get 503 until that is done. That was not measured.

**Test.** `AbsentWitnessesTest`. It keeps the pages out of the spools, and does not wait for them to expire.
