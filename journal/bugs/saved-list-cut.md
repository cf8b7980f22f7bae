# saved-list-cut

**Found by** a model that wrote none of the code, reviewing its design.

**How it showed.** In a test: waiting lifts beyond 4 MiB were not saved, with no warning. After a restart, those whose clears had expired could no longer lift.

**Cause.** `SavedList` kept one value, and stopped writing when that was full.

**Fix.** It takes as many values of 32 MiB as it needs.

**Test.** `SavedListTest`

**Cost.** A long list is written whole, every 30 s at most. A power cut can leave parts of two saves of one that is over 32 MiB.
