# alive-but-broken

**Found by** a model that wrote none of the code, reading it.

**How it showed.** Only in tests that plant an exception.

**Cause.** The node ended after 5 s of failed turns. But the turn after a failed tick has no tick, and succeeds, so the rest of every tick could be skipped for good. A worker's failure was thrown once, at whatever the core did next, which could be a frame or a request. The disk's chores took every exception for a disk's error.

**Fix.** The first failure of a turn, of the check of the links, of the worker or of a chore ends the node with an error, and systemd starts it again. The count of failed turns is gone. Chores still try again after I/O errors and damaged data.

**Test.** `CoreThreadTest.oneTurnThatFailsEndsTheNode`, `soDoesATaskThatMeetsTheFailureOfAWorker`, and `FileDiskTest.aChoreThatDiesOfABugIsThrownOnTheCoresThreadAndOneThatTheDiskFailsIsNot`

**Cost.** A bug that used to cost one tick now costs a restart. If a liar finds input that breaks a later tick, it can end nodes. A failure while a frame or a request is handled still ends only that link or request, and a commit that dies of a bug is still reported as a failed disk.
