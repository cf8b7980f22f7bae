# A backup of a running node undid a change of the allowlist

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `allow add` ran while `tar` was between the file and its copy. After a later removal, putting that backup back allowed the network again.

**Cause.** Any difference between those two files passed for an edit by hand.

**Fix.** The node keeps the date and digest of each version beside its key. In a folder that has been put back, a known version is no edit.

**Test.** `LiveAllowlistTest.norDoesABackupThatTookItsTwoFilesAtDifferentTimes`, in both orders, and its case.

**Cost.** One more small file. Such a backup must be put back with its files' dates, as `tar` and `cp -a` do.
