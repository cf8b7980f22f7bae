# rotate-all-loses-newest-blocks

**Found by** a model that wrote none of the code, testing the operator's procedures on real processes.

**How it showed.** After new keys for all seats, the blocks and lifts of the newest claims were gone.

**Cause.** A start inherited only the ancestors of certificates that no longer counted.

**Fix.** Each certificate is saved with what it proves, and that is inherited. For an older value it is what all signers vouch for.

**Test.** `NewKeysForAllTest`, `ClaimLogTest`

**Cost.** A field at the end of a saved value, which older versions skip.
