# copytruncate

**Found by** a model that wrote none of the code, testing rotation.

**How it showed.** `copytruncate` lost the `1` of `198.51.100.7`, and the rest was a record about `98.51.100.7`.

**Cause.** A copy that ended with a whole line was taken to lack nothing.

**Fix.** After any copy, the next file's first line is skipped aloud unless its format would show a cut. JSON does, and so does a table that begins with the time and ends in no free text.

**Test.** `RotationTest.theRestOfALineWhoseStartIsInNeitherFileIsNoRecord`

**Cost.** In other layouts, one record at each such rotation. What is written between the copying and the emptying is still in no file.
