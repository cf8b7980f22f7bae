# V17: a lift just after a short cut made connected nodes stale

Found by the seeded simulator.

**How it showed.** `simulate --nodes 7 --seeds 21` on `63d2ea59` broke `A_CONNECTED_NODE_IS_FRESH` (promise 38). Three seats could not send for 7.8 s. The clear that completed a quorum was posted 2.3 s after that had ended, and six nodes turned stale as it arrived. No answer was wrong.
They also ceased to keep up, which was [V2](v2-healthy-nodes-turn-stale.md#two-seeds-traced-and-fixed). After that fix they still said `stale` for a second or two.

**Cause.** For about 2 s after a silence of the wide majority, a wait that came to light was [dated from the start of the silence](y3-fresh-as-a-bridge-ends.md), whatever the dates of its verdicts.
So a node's lag went from 0.8 s to 9.3 s in one tick, for a lift that was not yet owed.

**Fix.** A lift's wait is dated back only to when its clears, by their stamps, first reached 20% (`ReviewQueue.dateTheWait`). Clears that come later and show an earlier time date it back further, for as long as it waits.

**Tests.** `LiftAfterAShortCutTest`, which fails without the fix, and `DecisionEngineTest.aWaitIsDatedBackIntoASilenceOnlyAsFarAsItsClearsGo`. The seed no longer has that cut, so it shows nothing.

**Cost.** None. Liars who date their clears back can still have a wait dated as before, and so can a seat that had cleared the prefix earlier too.
