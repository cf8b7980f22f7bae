# new-keys-set-time-back

**Found by** a model that wrote none of the code, testing the fix of [new-key-on-old-backup-votes](new-key-on-old-backup-votes.md).

**How it showed.** The clocks were set back 15 minutes, and then all seats got new keys. The mesh's time went back, and earlier quorums outdid every new one.

**Cause.** The saved time belongs to a key, and the old keys' certificates proved nothing.

**Fix.** A new key takes over its seat's saved time. And a node that inherits a history takes the time of its newest claim, so the data folder suffices too.

**Test.** `NewKeysForAllTest.theTimeDoesNotGoBackWithTheClocks`, `SeatFilesTest`

**Cost.** With only the data folders, the time can still go back to the last certificate, which is up to a minute old.
