# J4: liars top up a clear at nodes that were cut off for seconds. Open

**How it shows.** Simulated, 16 seats. One honest seat has cleared a block. Seven seats are cut off for 5 s, in which four others accuse again, acknowledged by six honest seats and three liars.
The six die as the cut ends. The liars pass on none of their pages, and add their own clears to the old one. All seven lift the block and say `fresh`. After a cut of 20 s they lift too.

**Cause.** [R4's wait](bug-r4-pages-that-liars-hid.md) is only for nodes that have restarted, or were away for 30 s. This is as it was before that fix.

**Test.** `SteeredRecountTest.liarsLiftNothingAtNodesThatWereCutOffOnlyForSeconds`, marked as expected to fail.

**To try.** Nothing was built. The wait could begin after any cut that a node has noticed, which would mend this test.
It would not stop liars who bridge the cut: as in [D9](bug-d9-both-sides-fresh.md), the seven then see six dead seats and a true quorum. Only to withhold every lift that needs *f* of its clears while so many are away would, and all would be stale meanwhile.

From reading: above 32 seats the tally waits only while more seats are away than can be liars, though two may be all the honest holders of a page ([V16](bug-v16-a-verdict-on-an-island.md)).
