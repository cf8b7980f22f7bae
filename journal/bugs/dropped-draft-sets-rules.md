# A dropped draft set a node's rules

**Found by** a model that wrote none of the code, testing the fixes to rosters.

**How it showed.** A node whose `roster_file` was a draft that had lost to another roster dropped it, yet ran by its threshold and hold, at every start.

**Cause.** The rules came from the roster file and its copy. The core chose its roster later, from the disk and the proof too.

**Fix.** The node, and `node --check`, ask the core's own choice for the roster, and take the rules and the first links from that.

**Test.** `OperatorTest`, and its case.

**Cost.** The saved membership is read twice at a start.
