# old-blocks-given-up

**Found by** a model that wrote none of the code, testing the newest fixes.

**How it showed.** All 7 seats got new keys, and five were wiped. The mesh was rightly `stale`. After a pause of one holder, or a rolling restart of the five, all were `fresh` without the block.

**Cause.** Two gaps in the cure of upgrade-losses. A holder that was silent for 10 s passed for one that had given up. And each start worked out anew whether the node was blank, which one certified claim denied.

**Fix.** A seat's last word stands until it withdraws it, or for a life and a hold. A node saves that it is blank, and whose word it waits on [`OldBlockWait`]. Its reason for not being ready names the wait.

**Test.** `UpgradedFindingsTest.theyWaitForASilentHolderAcrossARestartOfAll` and `theWipedStillWaitIfTheyRestartAfterANewBlock`, and `lab/cases/leads/old-blocks-given-up.py`

**Cost.** If over f holders die for good, such a mesh is `stale` for a life and a hold, unless an operator runs `recover`.

The first version of the fix let a new key inherit its former key's note of being blank, from a backup of the mesh's first seconds. `NewKeysForAllTest` showed that mesh staying `stale`. The note now counts only in a folder that began under the running key.
