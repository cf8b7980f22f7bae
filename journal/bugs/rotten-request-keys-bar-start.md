# rotten-request-keys-bar-start: one flipped bit barred every start

**Found by** a model that wrote none of the code, testing logs and the node's disk.

**How it showed.** After a bit of `last-seal/ID.request-keys` had flipped, each start exited 1 with "number out of range", and named no file. Deleting the file did not help.

**Cause.** The tail holds the keys that the file still lacks, and then the appended pages. If the file ended short of that list, `RequestIndex.load` left the list unread, and `TailFile` parsed it as pages.

**Fix.** The list is always read, and dropped if it does not follow. The keys are then read back from the log, as after any loss of the file.

**Cost.** None.

**Test.** `RequestKeysTest.anAuthorWhoseFileOfKeysIsLostStartsAndAnswersEveryRetryAsBefore`.
