# archived-key-never-answers: a retry got 503 for good once its page was archived

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** A fresh, writable node answered every retry of an old key with 503.

**Cause.** The index of keys named only the page. The numbers, and the entries to compare, were in that page.

**Fix.** The index also has each request's first number and a digest of its entries. A retry whose page is archived is answered from those. They follow the old fields in the file, so old files still read.

**Test.** `KeysAndArchivesTest.aRetryIsAnsweredThoughItsPageIsArchived` and `soIsAReuseOfItsKeyAfterARestart`.

**Cost.** About 12 more bytes a key on disk, and 8 MB of memory for 250,000 keys. Keys that an earlier version indexed have no digest, so their retries still need the page.
