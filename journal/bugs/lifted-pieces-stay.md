# lifted-pieces-stay

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** The eight pieces of a lifted /24 stayed live for a minute.

**Cause.** The list has pieces, and events have whole prefixes.

**Fix.** The page follows no events, and reads the list again and again.

**Test.** `ConsoleChangesTest.thePiecesOfABlockAreCountedAndStruckOutWithIt`

**Cost.** The list is up to half a second late, plus ten times what a read takes, and 30 s at most. An open console keeps the node walking its blocks for up to a tenth of the time.
