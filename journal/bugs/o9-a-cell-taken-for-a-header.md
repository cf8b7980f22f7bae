# O9: one cell blinded a flows sensor

**Found by** the outside checks of `237feff`.

**How it showed.** A user name `format_ms` in an added column made every later line bad.

**Cause.** Any line that contained `at_ms` was a header.

**Fix.** A header has `at_ms` as a whole cell, and no cell that is a number. Every record has one: its time.

**Test.** `RotationTest.aCellThatAnAttackerWroteIsNoHeader`.

**Cost.** None.

**What is left.** The format has no quoting, so a writer must keep line breaks out of its cells. For commas, see [E4](e4-commas-shift-the-cells.md).
