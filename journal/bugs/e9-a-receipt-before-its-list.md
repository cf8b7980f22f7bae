# E9: a keeper's receipt did not wait for its list

Who found it was not recorded.

**How it showed.** From reading, and then in a test. A keeper that could not write `last-seal/ID.kept` gave receipts all the same, and only its log said so. A power cut just after a receipt had the same effect.
After a lost disk it would not have fetched those pages again, and would have called itself repaired.

**Cause.** The receipt waited for the page's sync alone.

**Fix.** It also waits until a synced list covers the page. A list or a digest of keys that cannot be written shows as `disk_failure`, though the node's own log goes on.

**Test.** `KeptCopiesTest.aKeeperGivesNoReceiptForAPageThatItCannotPutOnItsList`.

**Cost.** A keeper's first receipt for a log, and its first after a gap of over 128 pages, waits for three more syncs. The list reaches ahead, so the others do not.

## The author's list (E9-author)

An author's list of its keepers was not waited for either. If a power cut took an entry and that keeper was later retired, the author named no heir: two keepers of three were left, and every node called itself repaired.

**Fix.** An acknowledgement waits until a synced list has every keeper on whose receipt it rests.

**Tests.** In `KeptCopiesTest`: `aRetiredKeeperHasAnHeirThoughTheAuthorsListWasNotSynced`, and `anAcknowledgementWaitsUntil...`, where the disk is sound and the power goes with the answer.

**Cost.** Only where pages have keepers, so above about 70 seats. The first page that rests on a keeper, and the first after a gap of over 128 pages, wait for three more syncs.
While the list cannot be written those posts get a 503 that says so. The status then shows `disk_failure`, but still `writable`.
