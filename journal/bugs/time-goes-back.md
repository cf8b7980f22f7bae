# time-goes-back

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** After a restart of all on slow clocks the mesh's time went back by 48 s, and fresh nodes ignored acknowledged verdicts for as long.

**Cause.** Only the newest certificate's time was saved. In a quiet mesh that is a minute old, and among a bare majority any age.

**Fix.** Each node also saves its time every 2 s, while most seats agree with it. A clock that is behind that counts as 2 s later. Saving a time ahead would have moved the mesh on at each quick restart.

**Test.** `WrongClocksTest`

**Cost.** One small synced write beside the key in 2 s.
A node that gets one turn in 7 s does not save. In the simulator the callback made it tick before it had read its links, and its blocks then came up to a minute later, or stayed `local`. Any other callback would do the same, and that is not cured.
`LateWordsTest` has since made a node tick first at each such turn, and it showed every block by its next turn. The run above was not repeated.
