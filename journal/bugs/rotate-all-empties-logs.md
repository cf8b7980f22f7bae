# New keys for all seats emptied the logs

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** After one roster gave every seat a new key, each old log read as 200 with no entries.

**Cause.** Marks are kept under a key's id, so all began at page 0, and the seats taught each other that.

**Fix.** A new key begins its marks at what its disk proves, and [takes each log over](../taking-over-logs.md).

**Test.** `TakeoverTest`.

**Cost.** Until every seat has been up, the old logs' ends are 503s.
