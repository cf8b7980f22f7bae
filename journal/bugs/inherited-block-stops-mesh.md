# inherited-block-stops-mesh

**Found by** the simulator's scenario `any-roster`, in 2 of its first 130 seeds.

**How it showed.** Five of seven nodes lost power as a block was certified, and all then got new keys. All seven were still `stale` four minutes later, when the run was stopped.

**Cause.** A seat that inherits a block states no watermark until that is certified again, or the seat is fresh. Three had the block. A certificate takes W − f = 4 seats, and freshness W = 5 of the others, who were four. Every mesh with an even N + f has such a number of holders, after an upgrade too.

**Fix.** A seat stops waiting once under W − f seats lack a watermark. That is all that freshness was needed for: W − f honest holders would still be without one.

**Test.** `NewKeysForAllTest.allTurnFreshHoweverFewFoldersHaveABlock`

**Cost.** Such a block is dropped, as one with fewer holders always was. That is open as upgrade-losses.
