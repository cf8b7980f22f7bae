# suspension-revives (open)

**Found by** a model that wrote none of the code, reading the limits. The simulator showed it once [its excuse was gone](../stale-is-no-excuse.md): seed 960568, at `5bc3797e`.

**How it shows.** The only seat that kept the time is suspended unawares, and the others reboot apart. They end a block on time, by their clocks. When the keeper wakes, they take its doubt and begin the block again, marked `stale`.

**Cause.** `PooledBlocks.borneOut` prolongs every certified block by the doubt, also one that the node has ended.

**Why it is not fixed yet.** To prolong only what a node still shows would leave the keeper with the block and the others without it, for as long as the doubt. And if it was the clocks that had stepped, the block is still due. So the seats would have to agree that one which over f of them have ended is over. That was not tried.

**Test.** `RevivedBlockTest`, as a known bug.
