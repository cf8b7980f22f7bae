# U2: going back to a build with the same disk version stopped every log

Found by an independent tester of operations, on real processes.

**How it showed.** After an upgrade, nodes were put back to `7c3ba752`. They took their folders and said `fresh`, but answered every post with 503 and asked for a new key.

**Cause.** As in [E7](e7-going-back-a-version.md): the record of the last seal had gained request keys, and the disk was still called version 7.

**Fix.** It is version 8. A node takes over a folder of version 6 or 7, and reads their archives. Earlier builds then refuse the folder, untouched.

**Test.** `EarlierFormatTest.soIsOneOfFormatSeven`.

**Cost.** There is no way back after the first start.

**Left.** Nothing is known. No test notices a saved value that changes while the version stays.
