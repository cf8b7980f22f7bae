# allow-after-deleted-file

**Found by** a model that wrote none of the code, reading the earlier fixes.

**How it showed.** Once the allowlist's file was deleted, `allow add` was never saved, and `allow remove` failed.

**Cause.** A missing file counts as unreadable, since its volume may be gone.

**Fix.** A change first writes the last good list anew, if the folder is the same as before or has other files.

**Test.** `LiveAllowlistTest.aChangeWritesAFileThatWasDeletedAnewButNotOneWhoseVolumeIsGone`

**Cost.** None.
