# E9: a keeper's receipt did not wait for its list

**How it showed.** From reading, and then in a test. A keeper that could not write `last-seal/ID.kept` gave receipts all the same, and only its log said so. A power cut just after a receipt had the same effect.
After a lost disk it would not have fetched those pages again, and would have called itself repaired.

**Cause.** The receipt waited for the page's sync alone.

**Fix.** It also waits until a synced list covers the page. A list or a digest of keys that cannot be written shows as `disk_failure`, though the node's own log goes on.

**Test.** `KeptCopiesTest.aKeeperGivesNoReceiptForAPageThatItCannotPutOnItsList`.

**Cost.** A keeper's first receipt for a log, and its first after a gap of over 128 pages, waits for three more syncs. The list reaches ahead, so the others do not.

**Left.** An author's own list of its keepers is not waited for. If a power cut takes an entry, and that keeper is later retired, the author names no heir for that page. Its other keepers still have it.
That is open as E9-author, and no fix has been tried. In `KeptCopiesTest.aRetiredKeeperHasAnHeirThoughTheAuthorsListWasNotSynced` two keepers of three are left, and every node calls itself repaired.
