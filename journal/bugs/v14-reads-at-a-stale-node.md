# V14: a node that was stale for its decisions read no log to its end

**Found by** an independent check on real processes.

**How it showed.** In the black-box check (`old-roster-file`, seed 202), nine new seats rightly said `stale` for lack of older blocks. They answered 503 to every read that reached a log's end, and would have for up to 70 minutes.

**Cause.** [V8's fix](v8-new-seats-fresh-on-their-own-word.md), with [C4's](c4-short-reads.md): only a fresh node said where a log ends. What a read needs is the news, and a node can now be stale for long while it has that.

**Fix.** A read may also end at a node whose own tally is current, and which a wide majority has answered for 10 s without a break. The holders are asked as before.

A node that has found the end of its own log also says where that ends, stale or not. A wiped node can acknowledge a moment before it is fresh, and its read of those entries
was a 503. That failed `NothingIsLostIT` in one run of three.

**Tests.** `UninformedSeatsTest.whileTheyLackOldBlocksTheyStillReadALogToItsEnd`, `ShortReadTest.butOneThatHasFoundItsEndReadsItsOwnLogThoughItIsStale`. **Cost.** None.
