# refill-given-up

**Found by** a model that reviewed the fix of fresh-before-refill.

**How it showed.** In the simulator, nodes whose holders were too busy to answer for a minute called their evidence whole, without an acknowledged quorum.

**Cause.** Two timers ended the wait, even while an honest holder was sure to be among those that had yet to answer.

**Fix.** No timer ends it while over f live holders may have pages that their author has not lost. Where the holders can all be liars, as in a large mesh, the timers stay. The refill goes on after them, and since [hidden-quorum](hidden-quorum.md) what it brings counts for a life of running.

**Test.** `SlowRefillTest`

**Cost.** Over f live holders that never answer keep a starting node `partial` until those pages expire.
