# old-allowance: a suspended node signed a page that no holder would take

**Found by** a model that wrote none of the code, reviewing the logs.

**How it showed.** In a test, a node was suspended for an hour while the mesh grew. Its next page spent the old allowance, so it needed a new key.

**Cause.** A node stops signing after 10 minutes of a cut, but counted only the time in which it ran.

**Fix.** It also stops while the newest heartbeats of a majority are 10 minutes old.

**Test.** `WritingAgainTest.norDoesOneThatWasSuspended` and `norDoesOneThatRestartsOnAnIsland`.

**Cost.** After such a pause, the first page waits for new heartbeats, about a second.
