# stop-warns-of-a-chore

**Found by** `BadStartIT.aPortInUseIsNamed`, once, on a busy machine.

**How it showed.** A node that could not open its API's port also printed `cannot tidy ...: java.io.IOException: the node is stopping`.

**Cause.** The start took so long that the disk's first chore had begun. The stop cut it short, and that was reported like a fault of the disk.

**Fix.** A chore that fails once the journal is stopped gives no warning. It loses nothing, and runs again after the next start.

**Test.** `FileDiskTest.aChoreThatAStopCutsShortGivesNoWarning`

**Cost.** None.
