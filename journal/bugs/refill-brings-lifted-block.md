# refill-brings-lifted-block

**Found by** the simulator.

**How it showed.** A seat's new key was cut off for 10 s. At the heal it showed a block that had been lifted 14 s before, while it said `stale`.

**Cause.** It emptied its history, and fetched the mesh's. Its first certified progress made it forget its inherited lifts, and the block's claim came before the lift's.

**Fix.** Until it has caught up, a node begins no block that its emptied history had lifted. Such a lift is still no evidence, so liars who owned an earlier roster gain nothing at a fresh node.

**Test.** Seed 42 at six seats, in `SimulationTest`, which failed before. There is no directed test.

**Cost.** None.
