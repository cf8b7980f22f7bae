# old-backup-ends-reads: a holder that knew itself restored still ended reads

**Found by** the model that built the count of marks, by reading.

**How it showed.** Three of 5 seats acknowledged an entry. Two went down, and the third was put back whole. Reads ended before the entry, with a 200, though that seat had noticed that it was an old copy.

**Cause.** Only authors that asked for their own end were told.

**Fix.** It now counts as a seat that has lost its receipts, and bears out no end of a log until the others have shown one.

**Test.** `LostReceiptsTest.norDoesOneThatHasFoundItselfToBeAnOldCopy`.

**Cost.** A poll for each log after such a restore.
