# F4: a disk said that it was well while a volume could not be opened

**Found by** [an independent review](../review-older-fixes.md).

**How it showed.** From reading, and then in a test. Two volumes could not be opened. Once the second was mended the failure ended, until something read the first again.

**Cause.** [E5's fix](e5-a-volume-that-cannot-be-opened.md) remembered only the last such volume.

**Fix.** It remembers all, and the failure ends when each opens or is gone.

**Test.** `UnreadableVolumeTest.aLaterOneThatOpensAgainDoesNotEndTheFailure`.

**Cost.** None.

**Left.** The scrub only logs a volume that it cannot open. It becomes a failure when the node needs it.
