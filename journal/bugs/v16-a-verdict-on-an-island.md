# V16: nodes were fresh without a block whose last verdict was on an island. Open

**Found by** an independent check on real processes.

**How it showed.** In the black-box check (`lost-disk-among-liars`, seed 303, on `b72dba15`), an island of 12 seats of 34 acknowledged a verdict that took a prefix from 18% to 21%.
Its author and six liars were killed before the cut ended, and lost their disks. The five honest holders stayed cut off for 49 s more.
The other 22 said `fresh` and lacked the block until those were back, and then had it within 2.2 s. Nothing was lost.

**Cause.** Above 32 seats a minority can acknowledge, if it has enough of a log's witnesses. No connected node ever had the verdict, so none could tell this from a run in which it was not posted.
It is [what is left of D9](d9-both-sides-fresh.md), with no liar needed.

The simulator [excuses such a verdict](../../docs/testing.md) until a majority can reach it. The black-box check excuses it only until its author's cut ends, and has been left so.

**Test.** `IslandVerdictTest.noNodeIsFreshWithoutTheBlock`, marked as expected to fail.

**Tried: acknowledge only with a majority in reach.** An author already drafts nothing once it has had links to only a minority for 2 s. This verdict was acknowledged 3.6 s into the cut.
Two stricter conditions were built into `Acknowledgements`, and run against `IslandVerdictTest` alone. Neither is in the code.

| condition | result |
|---|---|
| a majority has answered probes within 6 s | The test still fails: the island acknowledges in the first seconds of the cut, as it did on real nodes. |
| a majority has answered probes that were sent after the page was sealed | The island answers 503, so this case is gone. Both tests then fail in their set-up, which needs the 200. With nine liars echoing across the cut, it acknowledged again, after 2.9 s. |

The second makes every post above 32 seats wait for a round of probes, which is 1 to 3 s unless each page sends its own. Nor does it close the class, since an echo does not show that its sender has the verdict.
By reading, a [cold verdict](../second-core/telling.md) that was acknowledged before any cut is only with its witnesses and its cell. If just those are then cut off, the others are `fresh` without it as here.

**Left to try.** The second condition with probes for each page, for this case alone. For the class, a node would have to say `stale` while all honest holders of some log may be absent, which an ordinary outage can bring about.
