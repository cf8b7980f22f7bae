# EA3: rotated files with other kinds of names were still skipped

**Found by** an independent tester who attacked the fixes of the connectors, on real processes. [OA5's fix](oa5-files-skipped-with-no-note.md) left it.

**How it showed.** The sensor was down over rotations to `conn-20270106.log` and `conn-20270106.1.log`, or to `conn.log.1` and `conn.log.old`. It lost up to 60 of 120 visits, and said nothing.

**Cause.** A name of a second kind counted only if it was the log's own and a number.

**Fix.** Every file whose name begins like the log's is placed by its records. It is read if it has a date before the log's extension, or anything after that extension.
Any other, such as `conn.2.log` or `conn-dmz.log`, may be another log: it is not read, and is reported if its records fit between two files that are.

**Test.** `RotationTest.alsoIfTheDateIsInTheMiddleOrAWordAtTheEnd` and the one after it.

**Cost.** A quiet log with a similar name can cause a needless note, and with it [the loss of one record](ea4-the-rest-of-a-lost-line.md).
