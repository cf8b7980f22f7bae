# V17: a lift just after a short cut made connected nodes stale. Open

**How it showed.** `simulate --nodes 7 --seeds 21` on `63d2ea59` broke `A_CONNECTED_NODE_IS_FRESH` (promise 38). Three seats could not send for 7.8 s. The clear that completed a quorum was posted 2.3 s after that had ended, and six nodes turned stale as it arrived. No answer was wrong.

**Cause.** For about 2 s after a silence of the wide majority, a wait that comes to light is [dated from the start of the silence](bug-y3-fresh-as-a-bridge-ends.md), whatever the dates of its verdicts.
So a node's lag went from 0.8 s to 9.3 s in one tick, for a lift that was not yet owed.

**What was mended.** The seed failed because those nodes also ceased to keep up, as in scaled seed 33 of [V2](bug-v2-healthy-nodes-turn-stale.md#two-seeds-traced-and-fixed), which has been fixed since.
The seed passes on `dff8de2e`, but that proves nothing, since it no longer has that cut.

**What is left.** They still say `stale`, and refuse confirmations, for a second or two. Unlike the rest of V2, that needs neither a large mesh nor a slow one.
The simulator's referee lets it pass, since it allows `stale` for 20 s after a bare majority.

**Test.** `LiftAfterAShortCutTest`, marked as expected to fail. Two of its seven cuts show it, and neither makes a node stale without the clears.

**Left to try.** No fix was tried. A wait need not be dated from before the quorum was complete. But pages that are still on their way may show that it was complete earlier.
