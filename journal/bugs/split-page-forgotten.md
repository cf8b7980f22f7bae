# split-page-forgotten: a power cut took the hashes that prove an acknowledged page

**Found by** [a reader of the changed tests](../reading-the-changed-tests.md#limits-that-were-bugs).

**How it showed.** Among 40 seats a thief split a log just after a 200, and led both sides eight pages on. All lost power half a second later. The page never turned final, and reads gave it only as `disputed`.

**Cause.** A receipt saved the mark and the four hashes before it. The hashes of the oldest pages that are not proved were only in the file of marks, which is saved every 10 s. So the receipt moved the saved mark out of reach of the page that both branches share.

**Fix.** A mark is never saved without them. A final head that is not saved yet goes with them too: the oldest pages begin after it, so a power cut within that second would have left the same hole. That second case was found by reading.

**Tests.** `SplitLogTest.aThiefWhoLeadsTwoSidesFarBeyondAnAcknowledgedPageMakesNobodyForgetIt`, `LineTest`.
