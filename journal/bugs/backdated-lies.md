# backdated-lies

**Found by** a model that wrote none of the code, in reading.

**How it showed.** In a test, a liar offered a signed copy of its lies that was dated two hours earlier. That moved its errors to an hour of its choice.

**Cause.** A wrong verdict needed only a signature, and the earliest page dates the error.

**Fix.** Each such page that is not on the node's own disk is compared with its log. A copy is a fork, and its proof takes all the key's weight.

**Test.** `LateOutcomesTest.anEarlierCopyOfItsLiesCostsALiarAllItsWeight`

**Cost.** One more page is fetched for each, four at a time. A liar that really logs weak verdicts early still spreads its errors, at 16 right verdicts each.
