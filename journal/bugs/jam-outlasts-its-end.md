# jam-outlasts-its-end

**Found by** the test suite at `26f0dbbd`: `simulate --scenario overload --seeds 14`.

**How it showed.** A new seat was fetching the history over a jammed link. For 10 s after the link was free it asked for no claim, showed no block and said `stale`.

**Cause.** How long to wait for an answer was fixed at the asking, by the jammed link's rate, and came to the most, 10 s. That question got no answer, and every later claim needed its claim. Why it got none was not traced. A liar's silence does the same.

**Fix.** In each tick the wait is worked out again by the link's present rate, and can only shrink.

**Test.** `AnswerWindowTest.aQuestionThatWasAskedInAJamIsDueOnceTheLinkIsFree`, and that seed in `SeedSweepTest`. The seat is now `fresh` 2.3 s after the heal.

**Cost.** A lookup for each open question in each tick. Pulls and repairs still fix their waits at the asking.
