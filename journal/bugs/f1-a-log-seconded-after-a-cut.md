# F1: liars put blocks off after a cut in which nobody could tally. Open for lifts

**Found by** [an independent review](../review-older-fixes.md).

**How it showed.** In the simulator, 16 seats are cut in half. Three liars have left a log with a gap at one honest node, and second that node only once the cut ends.
Then they hand out the pages of the gap one by one. Verdicts that are acknowledged 2 s after the cut blocked after about 15 s. All said `stale` meanwhile. With no trickle it was 10.7 s after the cut.

**Cause.** [X4's fix](x4-scaled-seeds.md) spares only a log that was pulled in vain before, and liars choose when that begins. So all nodes spend [D1's budget](d1-stalled-catch-up.md) together, up to 24 s, and none tallies.

**Fix, for blocks.** A node that has waited a second for no more logs than can be liars' makes the blocks that those logs could not undo (`EarlyBlocks`). It takes them to accuse nothing and to clear everything.
It needs 22%, and a recent poll of heads. A node that was away for 30 s has old weights, so it needs as many accusers more as may have sunk. It still says `stale`.

**Tests.** `StalledCatchUpTest.norForOneThatTheLiarsSecondOnlyAfterTheCut` failed before. The one after it, and `EarlyBlocksTest`, have the bars.

**Cost.** Up to three more polls of heads in such a wait.

**Left.** Lifts still wait (`StalledCatchUpTest.norDoLiftsWaitForIt`, marked as expected to fail), and so do blocks under those bars. Liars who clear a prefix, and a missing log besides, can bring that about.
Nothing was built for lifts. One could be made where the accusations since its quorum, with one from each missing log, are no quorum. Above 300 seats it must also wait for quiet accusers, who answer only once they tally.
