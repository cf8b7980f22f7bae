# drafted-pause-misses-a-watch

**Found by** a model that wrote none of the code, by reading.

**How it showed.** Under a pause that was published after its date, a `local` that had got its watch in between stayed enforced.

**Cause.** A node noted a new watch only while it knew of a pause.

**Fix.** It always notes the time.

**Test.** `InterventionsTest.aPauseThatWasDraftedEarlierHoldsBackAnAccusationThatGotItsWatchSince`

**Cost.** None to speak of.
