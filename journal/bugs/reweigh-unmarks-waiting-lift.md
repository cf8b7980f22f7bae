# reweigh-unmarks-waiting-lift

**Found by** the simulator, seeds 940184 and 940063 at `497b4549`.

**How it showed.** A block whose lift had long waited was unmarked for 4 s after a change of weights.

**Cause.** The clears' quorum became older, and was taken for a new one.

**Fix.** The lift keeps the time since which it has waited.

**Test.** `LateLiftsTest.norWhenAForkMovesTheClearsTimeBeforeTheirWaitIsCertified`

**Cost.** None.
