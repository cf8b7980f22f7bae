# marked-page-lost: a liar's page and a power cut keep the mesh stale

**Found by** a model that read the rules of the ceiling, and confirmed by a test. It is open.

**How it shows.** A liar gossips a page, asks for marks, and has nobody store it. All nodes lose power before a holder has stored what it heard, which takes a second. The liar stays away, so not every seat can say that it lacks the page. No node is fresh until the page expires, or an operator gives it up.

**Cause.** A seat syncs its mark, but not the spool that has the page. After a start it must take every saved mark for a receipt.

**The fix that was not built.** No mark is saved before the spool has synced its page. `FileSpool` would have to report its failures and the records that it drops, and both files of marks would have to lag behind the spool. That puts a second sync in front of each receipt, which needs a measurement at size.

**Test.** `UnsyncedPageTest`.
