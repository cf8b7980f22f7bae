# Z3: the rest of a line that a rotation cut accused an innocent prefix

**Found by** an independent tester who attacked the fixes of the sensor, on real processes.

**How it showed.** logrotate's `copytruncate` ran while a buffered writer was in mid-line. The record was lost. With `src` as the first column, a visit by 198.51.100.7 gave a verdict and a confirmation on 98.51.100.0/24. This is what [Q4](q4-half-a-line.md)'s fix left.

**Cause.** `Tail` took the end of a rotated file for the end of a line, and the start of the next for the start of one.

**Fix.** A file's unfinished line is carried to the next file, and after a renaming `Intake` joins it to the first line there. After a copying [both halves are dropped](tf2-halves-of-two-lines.md). The two stay apart only if the second is the header, or if each is whole by itself and the last column is no free text. The bookmark keeps the carried start, for the replay, and the unfinished line, in case no copy is kept.

**Test.** `RotationTest.aLineThatARotationCutsIsReadWhole` and those after it.

**Cost.** Two optional fields in the state file, each with part of a line. If a writer dies in mid-line and the next file has no header, its first record is lost with the half line, as it would be within one file.

## Left: Z3-gap

What a writer adds between logrotate's copying and its emptying is in neither file. If that ends in mid-line and the sensor did not read it (or stopped before its bookmark moved again), the new file begins with the rest of a line. That is nearly always a bad line, but if `src` is the first column and is cut, it names another address.

No fix exists for a sensor that did not see those bytes. In one world the writer wrote `1` before the emptying and `98.51.100.7,...` after it. In the other it wrote only `98.51.100.7,...`. Both files are the same, byte for byte. Counting the line accuses the innocent in the first; dropping it loses a true record in the second. Rotate by renaming, write whole lines, or keep the time as the first column.

**Test.** `RotationTest.theRestOfALineWhoseStartIsInNeitherFileCountsAsOneRecord` shows what happens.
