# L19: the promises are not shown at 3,000 real nodes. Not tried

**Found by** the outside checks of `237feff`, among the documented limits.

No run of 330 real nodes has passed with this core, and 3,000 were never run. That is missing evidence, and no quick test can stand for it, so none is marked.
The simulator's scaled profile takes the paths of a large mesh with tens of seats, and the rig puts one real node among 3,000 simulated ones. Neither shows how thousands of real nodes slow each other down.

**To try.** Repeat [the run of 330](../late-mesh.md#measured) with a core for each node, on [real machines](../second-core/real-machines.md), and then grow it.
