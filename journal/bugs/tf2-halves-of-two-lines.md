# TF2: the sensor joined halves of two different lines

**Found by** an independent tester who attacked [Z3's fix](z3-a-line-cut-by-a-rotation.md), on real processes. That fix caused it.

**How it showed.** Under `copytruncate` with a buffered writer, the start of an innocent's line was joined to the rest of an attacker's. The innocent was accused and confirmed, with the default columns.
That was so every time if no copy was kept, and twice in about 2,000 rotations if one was.

**Cause.** `Tail` carried an unfinished line to the next file, although bytes between the two may be lost.

**Fix.** Halves are joined only after a renaming: the finished file is the very one that the sensor read under the log's name, and no file is known to be skipped. Otherwise both are dropped, with a note. A header after a half line still counts.
A follower also checks that the half line is still in the file, since one with no whole line could be emptied unnoticed.
A file that someone deletes from between two renamed ones is not noticed.

**Test.** `RotationTest.norIsItJoinedToTheStartOfAnother`, `evenIfTheEmptiedFileHeldNoWholeLine`, `ifItIsCutByCopyingNeitherHalfCounts` and `aCopyIsNotTakenForARenamedFileAfterARestartInIt`.

Three of Z3's tests demanded the join after a copy, which is this bug. They end a copy in `1` and begin the next file with `98.51.100.7,...`. The files are the same if `92.0.2.1,...` and its line break were lost between the two, and then the join accuses the innocent 198.51.100.7.
They now demand that neither half counts.

**Cost.** One record is lost when `copytruncate` cuts a line; by that argument no safe rule can keep it. So is one that a renaming cuts, if the sensor never saw that file as the log or finds it compressed. One more field in the state file.
