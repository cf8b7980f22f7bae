# A stale draft stranded a node

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** A cut-off node took a rival roster, and stayed stale after the heal.

**Cause.** A node never took a lower version, even a proven one.

**Fix.** The roster in force replaces a rival that only waits, with a warning.

**Test.** `RivalRostersTest`.

**Cost.** The dropped changes must be made again.
