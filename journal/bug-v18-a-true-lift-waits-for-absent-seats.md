# V18: a true lift waited for absent seats. Open

**How it showed.** In the black-box check (`two-outages`, seed 404, on `dff8de2e`), with no liars and idle cores. Two blocks were lifted while 5 seats of 11 were away. Those came back after 12 minutes, as 4 others left.
The five kept both blocks and said `stale` until the four were back, 80 s later. They lifted about 5 s after that, and were fresh after 8 s. The two that had stayed were `fresh` and right. That breaks promises 33 and 38.
On `b72dba15`, with seed 303, the five were fresh in 10 s.

**Cause,** from the record and the code. It is the cost of [R4's fix](bug-r4-pages-that-liars-hid.md), `c438c7fa`. Four seats of 11 may be all the honest holders of a page (`StretchReader.fewestHonestHolders`).
So the recount assumes that their logs have accused, and withholds the lift. The two that have lifted are no more than can be liars. It lasts until enough seats are back, or the block ends.

Undoing that fix would bring back a false lift, which is worse.

**Test.** `SteeredRecountTest.aTrueLiftComesThoughItsHoldersStayAway`, marked as expected to fail.

**Left to try.** The tally lifts on clears that are a quorum without the liars, since those were not topped up. The recount has no such rule, and the clears here were 45%.
But hidden accusations could outdo those too, so it may not be safe. Nothing was tried.
