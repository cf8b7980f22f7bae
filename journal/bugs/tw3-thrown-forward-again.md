# TW3: after a set-back, a restart of most nodes threw the mesh forward again

**Found by** an independent tester who attacked the fixes of weights and time, on real processes.

**How it showed.** A mesh had run 2 hours ahead, and set its logs back. Four of six nodes were then restarted. The time jumped ahead again at all six, with every clock right, and a new block ended at `fresh` nodes.
It is a race, seen in one run of three.

**Cause.** A node tells starting peers the last stamp that it had at its own start. A set-back did not lower that.

**Fix.** It does now.

**Test.** `DecisionsFromAheadTest.andARestartOfMost`. Without the fix it fails on the stamps that the running nodes name. The jump itself did not show in the simulator.
