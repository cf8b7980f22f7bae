# lost-marks-forgotten: a second start forgot that the marks had been lost

**Found by** a model that wrote none of the code, reading the fixes of logs.

**How it showed.** In a test at 11 seats, a seat without its marks restarted once more, and then learnt them from five endorsers. Those need not include an honest endorser of the last final head.

**Cause.** It knew of the loss only by the missing file, which its first run had written anew.

**Fix.** The file says so until all marks are learnt.

**Test.** `LostReceiptsTest.aSeatThatHasLostItsMarksLearnsNoneFromSoFewAfterASecondStartEither`.

**Cost.** None.
