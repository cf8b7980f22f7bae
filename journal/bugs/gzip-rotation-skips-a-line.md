# A compressed log cost the next file's first record

**Found by** a model that wrote none of the code, testing the fixes to the sensor.

**How it showed.** A `flows` log was renamed and compressed while the sensor was stopped. The new file's first record, a flood, was skipped with a warning.

**Cause.** The cure for [copytruncate](copytruncate.md) took every compressed file for a copy, after which bytes may be missing.

**Fix.** Copying and emptying keeps the live file's inode. If that has changed, the rotation was a renaming.

**Test.** `RotationTest.aLogThatWasRenamedBeforeItWasCompressedCostsNoLine`, and its case.

**Cost.** None. If the new file happens to get the old inode, the line is still skipped aloud.
