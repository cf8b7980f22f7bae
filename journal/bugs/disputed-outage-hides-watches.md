# disputed-outage-hides-watches

**Found by** a model that read the code.

**How it showed.** After an outage that clocks denied, a watched prefix was a plain `fresh` `none`. And events marked only a `block` that was in doubt, not a deny, an allow or a `local` one.

**Cause.** Verdicts expire by the mesh's time, and only what outlasts them was marked.

**Fix.** For a life after such an outage a tally says `partial`, and an answer that rests only on it `stale`. Events carry the mark for every state.

**Test.** `DisputedOutagesTest.aWatchThatTheSkippedTimeHasEndedIsInDoubtForALife`, `EventStreamsTest.anyStateThatIsInDoubtIsToldAsStale`

**Cost.** Prefixes that nobody ever accused are marked too.
