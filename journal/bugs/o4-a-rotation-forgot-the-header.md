# O4: a rotation forgot the header

**Found by** the outside checks of `237feff`.

**How it showed.** After copying and emptying, every line of a Zeek log was bad, and a `flows` file with `dst` before
`src` accused the victim.

**Cause.** `Intake` made a new reader at each line 1, but such a writer does not write its header again.

**Fix.** One reader serves all files, and its header is saved with the bookmark.

**Test.** `RotationTest.aZeekLog...`, `reorderedColumns...` and `theColumnsOutliveARestart...`.

**Cost.** A field more in the state file. Older ones are still read.

**What is left.** A writer that changes its columns must write a header. A sensor that first starts on a file without
one cannot know them.
