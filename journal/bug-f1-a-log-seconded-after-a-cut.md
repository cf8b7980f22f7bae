# F1: liars put blocks off after a cut in which nobody could tally. Open

**How it shows.** In the simulator, 16 seats are cut in half. Three liars have left a log with a gap at one honest node, and second that node only once the cut ends.
Then they hand out the pages of the gap one by one. Verdicts that are acknowledged 2 s after the cut block after about 15 s. All say `stale` meanwhile. With no trickle it is 10.7 s after the cut.

**Cause.** [X4's fix](bug-x4-scaled-seeds.md) spares only a log that was pulled in vain before, and liars choose when that begins. So all nodes spend [D1's budget](bug-d1-stalled-catch-up.md) together, up to 24 s, and none tallies.

**Test.** `StalledCatchUpTest.norForOneThatTheLiarsSecondOnlyAfterTheCut`, marked as expected to fail.

**Left to try.** No fix was tried. A smaller budget gives honest logs up sooner. A node that waits could make blocks and no lifts, but must not bring back a block whose clears are in the missing logs.
