# wipe-breaks-allowlist-copy: a false warning, for good

**Found by** a model that wrote none of the code, checking a record under faults.

**How it showed.** After an allow, its removal and a wipe, the node kept warning that a restart would forget some of the allowlist, and rewrote its copy every 2 s.

**Cause.** An empty list is restored by writing no file. The copy then asked for that file's date, and failed.

**Fix.** A file that is not there has no version to remember.

**Cost.** None.

**Test.** `LiveAllowlistTest.anEmptyListIsCopiedAfterAWipe`.
