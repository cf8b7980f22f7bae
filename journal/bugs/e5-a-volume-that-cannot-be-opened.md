# E5: a volume that could not be opened read as empty

**Found by** [an independent review](../review-time-and-edges.md).

**How it showed.** From reading, and then in tests. The node said that its disk was well. As a witness it would name too low a tail, and store another page in the place of one that it held.

**Cause.** The shelf has no way to fail, so "cannot be opened just now" became "not here".

**Fix.** It is a failure of the disk from the first such answer until the volume opens again or is gone, which is tried every 5 s. Meanwhile the node names no tail, and
fills no gap on another's word (`Disk.mayHidePages`).

**Tests.** `UnreadableVolumeTest`, `WitnessTest.aDiskThatMayHidePages...`.

**Cost.** Such a node is unready, takes no verdicts and witnesses no page. If the file never opens again, that lasts until an operator moves it away, as the status says.

**Left.** A local read meanwhile shows only what the disk can give.
