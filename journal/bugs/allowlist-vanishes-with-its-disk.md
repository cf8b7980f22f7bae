# allowlist-vanishes-with-its-disk

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** When the allowlist's volume was unmounted, the partner was dropped without a warning.

**Cause.** A missing file was an empty list.

**Fix.** A file that has had networks and is gone is unreadable. The last good list holds, also after a restart.

**Test.** `LiveAllowlistTest.aFileThatIsGoneLeavesTheLastGoodListAlsoAfterARestart`. `anEditIsPickedUpAndABadOneLeavesTheLastGoodList` cleared the list by deleting the file, and now empties it.

**Cost.** To delete the file no longer clears the list.
