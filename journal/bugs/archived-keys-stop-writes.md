# archived-keys-stop-writes: with a seat down, a wiped author did not know that its pages were archived

**Found by** a model that wrote none of the code, testing disks.

**How it showed.** All had archived a volume, and one seat was down. The wiped author said `repaired`, but a retry got 503. Without its file of keys it took no verdicts.

**Cause.** It recorded the others' word only if no holder was silent.

**Fix.** It always does. While one is silent that word is now [of over f seats](witnesses-say-archived.md), so it can be repeated.

**Test.** `KeysAndArchivesTest.alsoFromANewDiskWhileAHolderIsDown`.

**Cost.** None.
