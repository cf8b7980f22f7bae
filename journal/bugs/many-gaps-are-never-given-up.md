# many-gaps-are-never-given-up

**Found by** a model that wrote none of the code, reading it.

**How it showed.** In a test: a log whose lost pages left 256 gaps or more was never polled, so the mesh stayed `stale` until they expired.

**Cause.** A poll took a log only if all its gaps fitted in one question.

**Fix.** It takes the oldest that fit, since a log is given up from its start. Logs are taken in a random order, so none can keep the others out.

**Test.** `RefillTest.lostPagesAreGivenUpHoweverManyGapsTheyLeave`

**Cost.** None.
