# cut-vote

**Found by** a model that wrote none of the code, playing liars in the simulator.

**How it showed.** Nodes that were wiped, or only down (cut-vote-after-downtime), certified a block by sunk liars.

**Cause.** A vote that could not name all its tips passed for the whole history, so they endorsed without the debts.

**Fix.** A cut vote has a flag at its end, and is never met. That alone could leave nobody whole to join the tips, so a seat whose vote is cut may claim and endorse a progress of 0. That counts as no minute, or debts would fade.

**Test.** `StaleWeightsTest`, `CutVoteAfterDowntimeTest`

**Cost.** Nothing but joins is certified while votes stay cut for over 10 s. Older versions neither set nor read the flag.
