# The old machine's backup undid a rebuilt node's allowlist

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A node was rebuilt, and given new allows. Putting back its old data folder removed them, also beside the key.

**Cause.** Copies were numbered from 1 again, so the old ones passed for newer.

**Fix.** Each key's folder draws its own series of numbers. A copy of another series is always the older.

**Test.** `LiveAllowlistTest.norDoesOneOfTheMachineThatThisOneReplaced`, and its case.

**Cost.** None.
