# C7: a page that was gone stopped all keyed requests

**How it showed.** After `archive move --older-than-days 0` at every node and a restart, each post with an `Idempotency-Key` got 503 for up to an hour, for a reason that was not the true one.

**Cause.** A start reads its keys back from its log, and waited for every page.

**Fix.** The last hour is never archived. The read-back ends at an archived page, and passes over one that every seat has said it lacks: such a page is in no log that a retry could double.
While requests wait for it, their 503 says so.

**Tests.** `StuckOrTwiceTest.aNodeTakesRequestsWithNewKeysThoughAPageOfItsLastHourIsGone`, `aPageIsNotTakenForLostWhileASeatThatMayHaveItIsAway`; `ArchiveCommandIT`.

**Cost.** An hour of each log stays on the disk.

## A page that only a silent seat may have

Keyed requests still waited, for up to an hour, if a page was lost at every seat that answers and another seat was silent. Only that page could tell a new key from a retry.

The node now keeps a fingerprint of each key that it remembers beside its own key, with the hash of the page up to which that is whole (`KeyDigest`). Once the read-back has reached that page, a request whose key is not among them goes on.
A retry still waits for its page. So a wiped node also takes new keys before it has fetched its last hour.

`StuckOrTwiceTest.aRequestWithANewKeyDoesNotWait...` and the two tests after it show that.

It costs a third file, `last-seal/ID.keys`, of 4 bytes a key and at most 1 MB. It is replaced every 2 s while entries are logged, or more seldom so as to write at most 10 kB/s of keys. No request waits for it. The wire is unchanged.

**What is left.** The same wait, if the missing page is from after the last digest, so from the last 2 to 100 s (`butANewKeyDoesNot`, expected to fail). The status does not show this. It also befalls one new key in 17,000 at worst, whose fingerprint is an old one's.
Without some record of that page's keys no rule can do better, since it would log a retry twice. Not tried: syncing them with each seal, which is one more sync for every page.
