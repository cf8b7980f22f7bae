# many-lifts-late

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** After a cut, fresh nodes showed 100,000 cleared blocks for 15 s.

**Cause.** A lift held the watermark back for 4 s, even if it only waited for room in a claim.

**Fix.** It holds it back for as long as any seat could prove it. Having proved it here is not enough: if seats die just after, the others never can, and the mesh would stay stale.

**Test.** `OwedWorkTest`

**Cost.** Nodes are stale while more lifts wait than 10 s of claims can take.
