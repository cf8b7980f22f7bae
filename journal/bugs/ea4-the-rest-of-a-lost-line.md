# EA4: the rest of a line accused an innocent when the rotated file was gone

**Found by** an independent tester who attacked the fixes of the connectors, on real processes.

**How it showed.** The sensor was down, a renaming cut a line, and the rotated file was deleted. With `src` as the first column, a visit by 198.113.33.7 gave a verdict on 98.113.33.0/24.

**Cause.** `Tail` dropped a file's first line only if it had seen an unfinished line before it.

**Fix.** It does so too whenever a file before it is lost, skipped or damaged, unless that line is a header.

**Test.** `RotationTest.theRestOfALineAccusesNobodyIfTheRotatedFileIsGoneOrDamaged`.

**Cost.** One more record is lost then, with a note, even if the line was whole.
