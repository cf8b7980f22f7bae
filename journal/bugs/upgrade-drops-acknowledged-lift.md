# upgrade-drops-acknowledged-lift

**Found by** a model that wrote none of the code, testing upgrades on real processes.

**How it showed.** Five of seven nodes of `651dea09` cleared a block, each post was acknowledged, and the mesh was stopped at once. The upgraded mesh held the block again.

**Cause.** That release waited 5 s for hidden accusations before it saved a lift. The conversion carried what it had saved, and counted no verdict of its pages.

**Fix.** The conversion tallies the last life's verdicts on each saved block that has a newer clear, by today's rule and the carried debts (`OldClears`). A quorum of accusations in those pages that is as new still wins. In a larger mesh no disk has every log, so a node's heads now carry such pages, signed, and the merge passes them on.

**Not taken.** To count old pages as evidence at run time. Every node would need the old format's rules for good, and old accusations would make blocks that the old weights had refused.

**Cost.** The conversion and `migrate heads` read the last 11 minutes of pages, and twice if a block has a newer clear. Both files of heads have a field more, and earlier ones are still read. A quorum of accusations that no disk had saved is still not counted. The old releases blocked on hearing one, so that takes a kill in place of SIGTERM.

**Test.** `UncountedClearsTest`, whose five lifts failed before, and the case of this name.
