# put-back-author-hands-over: a restored author shortened its log for the new roster

**Found by** the model that fixed old-retirements-bar-new-seat, by reading.

**How it showed.** Five of 8 seats acknowledged three entries. Three of them were retired, one was down, and the author was put back. Reads then ended before those entries, with a 200.

**Cause.** Seats took a log over on any heartbeat that its author signed under the new roster, even while it was still asking where its log ends.

**Fix.** Such a heartbeat says so, and hands nothing over.

**Test.** `TakeoverTest.anAuthorThatIsPutBackHandsNoOldHeadOverAndRepeatsNoNumber`.

**Cost.** Three bytes in those heartbeats, and a poll for each such log.
