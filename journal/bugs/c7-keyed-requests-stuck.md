# C7: a page that was gone stopped all keyed requests

**Found by** the outside checks of `237feff`.

**How it showed.** After `archive move --older-than-days 0` at every node and a restart, each post with an `Idempotency-Key` got 503 for up to an hour, for a reason that was not the true one.

**Cause.** A start reads its keys back from its log, and waited for every page.

**Fix.** The last hour is never archived. The read-back ends at an archived page, and passes over one that every seat has said it lacks: such a page is in no log that a retry could double.
While requests wait for it, their 503 says so.

**Tests.** `StuckOrTwiceTest.aNodeTakesRequestsWithNewKeysThoughAPageOfItsLastHourIsGone`, `aPageIsNotTakenForLostWhileASeatThatMayHaveItIsAway`; `ArchiveCommandIT`.

**Cost.** An hour of each log stays on the disk.

## A page that only a silent seat may have

Keyed requests still waited, for up to an hour, if a page was lost at every seat that answers and another seat was silent. Only that page could tell a new key from a retry.

The node now keeps each key that it remembers beside its own key (`KeyDigest`). A request whose key is not among them goes on, and a retry waits for its page. So a wiped node also takes new keys before it has fetched its last hour.

At first that was one file, written every 2 to 100 s, so the wait remained if the missing page was newer. It also befell one new key in 17,000, whose fingerprint of 4 bytes was an old one's.
Now the keys that the file may lack are saved in the same record as the last seal, so no page is sealed whose keys are in neither. A key has the 8 bytes by which the node tells keys apart anyway.

**Tests.** `StuckOrTwiceTest.aRequestWithANewKeyDoesNotWait...` and the four after it, of which `butANewKeyDoesNot` showed the rest of the bug. `FileSideRecordTest.norIsALastSeal...`.

**Cost.** A third file, `last-seal/ID.keys`, of at most 2 MB, or twice that while a page is missing. It is replaced every 2 s while entries are logged, or more seldom so as to write at most 10 kB/s, or after 4,096 keys.
Some 35 keys fit in the last seal's sector, and cost nothing. With more, each seal replaces that file, which takes three syncs in place of one. That is so above some 17 keyed requests a second,
and at lower rates as the file grows: with 250,000 keys, above one in 6 s. On 5 real nodes that shared three cores (`bench steady`, one run each) the median acknowledgement took 27 ms before and 56 after, and the p99 189 and 176.
An earlier version takes the longer record for a damaged one. The wire is unchanged.

A retry of a request in the missing page still waits, since its answer is in that page. So do new keys if the files beside the key are lost too, or in the first start after an upgrade.
