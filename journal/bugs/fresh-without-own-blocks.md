# fresh-without-own-blocks

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a restart under load, a node said `fresh` for two seconds without its `local` blocks.

**Cause.** Its own verdicts came back with the refill, for which freshness does not wait.

**Fix.** Every start reads them from the disk, in steps, before the node is fresh. What the disk lacks is refilled first, and waited for.

**Test.** `RestartedNodesTest`

**Cost.** A node with a busy log, or without its disk, is fresh later.
