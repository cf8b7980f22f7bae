# A wide allow held up the core for 5 s

**Found by** the model that fixed the hangs of listings, by reading.

**How it showed.** With 400,000 blocks and 1.6 million watched prefixes, `allow add 0.0.0.0/0` took 5 s, and a post got a 503.

**Cause.** One task announced the new state of every prefix.

**Fix.** The allowlist holds at once, and the prefixes that it moves are announced 20,000 a tick, blocks first. Any other change of a waiting prefix announces it first, so no listener sees a change from a state that it was never told.

**Test.** `DecisionsTest.aWideAllowIsAnnouncedInStepsThatNeverSkipAState`, and its case.

**Cost.** Events of the last watched prefixes come up to 13 s after such a change. Finding the prefixes is still one task: in that case it took 2.4 to 2.8 s on an overloaded machine, and no post was refused.
