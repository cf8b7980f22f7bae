# damaged-marks-silent: a founder that lost only its marks endorsed a forgery

**Found by** a model that wrote none of the code, reviewing the logs.

**How it showed.** Two of 7 founders lost their data and their file of marks, but kept their tails. With the two that had missed a final page, they made a thief's rival of it final.

**Cause.** A founder with a tail and no marks was taken for one that had never run.

**Fix.** If it has given receipts, it has lost its marks, and learns them as a new key does.

**Test.** `StolenKeyTest.seatsThatHaveLostTheirMarksMakeNoRivalOfAFinalPageFinal`. `LostReceiptsTest.seatsThatAllLoseTheirMarksLearnThemAgainFromTheirDisks` refutes the suspicion that nobody could teach them if most do.

**Cost.** None.
