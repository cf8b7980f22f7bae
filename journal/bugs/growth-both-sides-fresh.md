# growth-both-sides-fresh: a liar kept two rosters fresh

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** Six seats grew to nine during a cut, and one captured seat sent heartbeats on both sides. Three honest seats accused a prefix. After 13 s four nodes said `block` and five said `none`, and all were `fresh`. Two runs of two failed. It passed with no growth, and with no thief.

**Cause.** `Terms.rivals` waited only while a majority of the old seats was unheard. But liars count on both sides, so W − f unheard seats are enough to stay fresh by the old roster.

**Test.** `ThiefAcrossRostersTest.newSeatsAreNotFreshWithoutABlockThatTheOldOnesHaveCertified`, and `lab/cases/logs/growth-with-a-stolen-key.py`.

**Tried.** `Terms.rivals` also waited if min(unheard, N − W of the new roster) reached W − f of the old. The test passed, and the script in its one run. So did the tests of membership, replication and the roster scenarios, and 40 seeds of `any-roster`. Those runs also had [the attempt for retirements](retirement-makes-forgery-final.md).

It broke nothing that was run, but the rest of the suite was not, so it is not in the code. It is the fix to try first. Its cost: if about 40% of the old seats die as a large growth takes effect, the rest say `stale` until those are started or retired.

**Fixed since** by [sealing and handing over](../seal-and-handover.md) each roster. The side with the new seats has too few old ones to close their roster, and stays `stale`.
