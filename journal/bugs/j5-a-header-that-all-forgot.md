# J5: after a restart of all, lying witnesses lifted a block again. Fixed in part

Found by [a reviewer of the fixes](../review-third-fixes.md) who had written none of them, in the simulator.

**How it showed.** 25 seats under the rules of a large mesh. A dead accuser's last page is with a keeper that is paused, and liars are most of its witnesses. All the other honest nodes restart.
The liars top up old clears and say that they have told for that log. All 19 lifted the block and said `fresh`.

**Cause.** [T1's last fix](t1-topped-up-clears.md) needs the page's header. A node that does not hold a page has that only in memory: the log ended at page 15 before the restart, and at 14 after it.

**Fix.** [J4's rule](j4-a-top-up-after-a-short-cut.md), which also has the cost. For clears from before its start or a cut, a node takes no witness's word on where a silent log ends.
To keep the headers on disk would not have covered a page that was sealed just before all stopped.

**Test.** `LyingWitnessesTest.norIfAllWhoHeardOfItHaveRestarted`.

## What is left (J5-unheard). Open

If the header never reached an honest node that is in reach, and those have had no break, the liars still lift the block (`norIfNobodyInReachHasEverHeardOfIt`, marked).
The nodes see just what they would if the seat had died a page sooner.

**Tried, and left out.** The rule was also applied with no break, to each log that fell silent while the clears gathered, or up to 8 s before. True lifts then waited for a dead seat whose pages could all be read, and all nodes were `stale`.
That failed `aWitnessThatSaysItLacksPagesHoldsUpNoLiftIfTheyCanBeRead` and `ifThePageAccusesNothingNodesAreStaleUntilTheyHaveReadIt`. Any loss of 21% of the seats would do the same to every slow lift that was under way.
