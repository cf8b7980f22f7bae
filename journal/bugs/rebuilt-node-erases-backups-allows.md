# A rebuilt node erased its backup's allows

**Found by** a model that wrote none of the code, testing the fixes of the allowlist and the bouncers.

**How it showed.** One allow was added at a rebuilt node. Putting back the old data folder then deleted its three. And a `last-seal` that had been away for one run undid the changes of that run (returned-last-seal-erases-allows).

**Cause.** The fix of [rebuilt-then-backup-loses-allows](rebuilt-then-backup-loses-allows.md) took all that its own series lacked for removed.

**Fix.** Across series, only networks that this one has removed are removed. A new key's folder goes on with the data folder's series. That bug's case had demanded a removal of which no disk knew, and now repeats it on the new machine.

**Test.** `LiveAllowlistTest.norDoesOneOfTheMachineThatThisOneReplaced` and `aKeysFolderThatWasAwayForOneRunUndoesNothing`, and both cases.

**Cost.** One more file.
