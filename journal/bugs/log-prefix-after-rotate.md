# A search by name missed what a seat's earlier keys had said

**Found by** a model that wrote none of the code, running a fleet.

**How it showed.** After `roster rotate`, `log NAME --prefix` was empty, with a hint.

**Cause.** A name stood for its present key alone.

**Fix.** The command searches each of the seat's logs, oldest first.

**Test.** `LogCommandTest.aSearchByNameCoversTheSeatsEarlierKeys`.

**Cost.** It exits 1 if an earlier log has no known end.
