# page-on-no-disk

**Found by** [reading](../sweeps.md#what-is-left), and its second half by [the second reading of changed tests](../changed-tests-second-reading.md).

**How it showed.** A liar's page that no holder has was kept only in its witnesses' memory. Since [every node saves every page](slow-refill.md), a later start gets it though all those lie.
But on a small disk one log's flood pushed out the older pages of all logs.

**Cause.** The spool made room only by dropping its oldest minutes. The cache that it replaced took from the greediest log first.

**Fix.** Once a minute has a sixteenth of the room, only logs that have little in it are saved. A flooder can so lose only pages of its own.

**Test.** `SavedPagesTest`, `FileSpoolTest`. Both also show that a file which hangs holds up no start.

**Cost.** With less than about 32 minutes of pages free on the disk, a start fetches some of the busiest logs' pages again.
