# V16: nodes were fresh without a block whose last verdict was on an island. Open

**How it showed.** In the black-box check (`lost-disk-among-liars`, seed 303, on `b72dba15`), an island of 12 seats of 34 acknowledged a verdict that took a prefix from 18% to 21%.
Its author and six liars were killed before the cut ended, and lost their disks. The five honest holders stayed cut off for 49 s more.
The other 22 said `fresh` and lacked the block until those were back, and then had it within 2.2 s. Nothing was lost.

**Cause.** Above 32 seats a minority can acknowledge, if it has enough of a log's witnesses. No connected node ever had the verdict, so none could tell this from a run in which it was not posted.
It is [what is left of D9](bug-d9-both-sides-fresh.md), with no liar needed.

The simulator [excuses such a verdict](../docs/testing.md) until a majority can reach it. The black-box check excuses it only until its author's cut ends, and has been left so.

**Test.** `IslandVerdictTest.noNodeIsFreshWithoutTheBlock`, marked as expected to fail.

**Left to try.** Acknowledge only while a majority of all seats answers. That narrows the case to the first seconds of a cut, and an island's clients would get 503. Nothing was tried.
