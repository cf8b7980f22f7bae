# unreadable-disks-end-refill

**Found by** a model that wrote none of the code, recording clients under disk faults.

**How it showed.** Reads failed for 25 s at the holders of an uncertified quorum, just after a long outage. All seven nodes turned `fresh` without its block, for good.

**Cause.** A disk that could not be read passed for an empty one: in answers to a refill, in an author's word on its lost pages, and in the search for each log's last page.

**Fix.** Such a node serves what it has in memory, but leaves the question open. It calls no page lost, and looks for the last pages again once it can read.

**Test.** `SlowRefillTest`

**Cost.** Nodes stay `stale` until the disks can be read, or their nodes are stopped.
