# OA2: after a lost disk the list had only 1,000 of its blocks

**Found by** an independent tester of the operator's tools and the connectors, on real processes.

**How it showed.** A node with 5,000 blocks lost its data folder, and the list in it. The first list that it wrote, and reloaded, had 1,000 lines. That stood for 10 s with a reload of 2 s.

**Cause.** A device is loaded in slices, and the list was written after the first.

**Fix.** A list gets all in one step.

**Test.** `EnforcerTest.aLongListThatWasLostWithTheDataFolderComesBackWhole`.

**Cost.** A new block waits for that step, at a start and at each renewal. It was not measured.
