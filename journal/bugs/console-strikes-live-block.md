# console-strikes-live-block

**Found by** the everyday suite, in which `ConsoleChangesTest.thePiecesOfABlockAreCountedAndStruckOutWithIt` failed by chance.

**How it showed.** The console listed a /24 as `lifted` beside its eight live pieces.

**Cause.** A row that left the list counted as going on only if its prefix still had the row's state. In that run the block went from `local` to `block` between two reads, while an allow cut it up.
The same mistake needs no race: a piece has no state of its own, so one that a second allow cut up was always called lifted.

**Fix.** A row goes on if new rows lie within it. That follows from one list, so no second request can race with it.

**Test.** `ConsoleChangesTest.aPieceThatIsCutAgainIsNotCalledLifted`, which failed before.

**Cost.** A lifted row is dropped, not struck out, if a narrower block first shows in the same read.
