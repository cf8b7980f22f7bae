# `recover` did nothing

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** It exited 0 at a node without `last-seal`, and posts stayed 503 while two seats were down.

**Cause.** The word stood in only for the tail, and the command did not look at the result.

**Fix.** A second word stands in for the missing answers once a majority agrees. The command exits 0 only when the node writes.

**Test.** `WaitingForSeatsTest`.

**Cost.** A page that only a silent seat holds then forks the log.
