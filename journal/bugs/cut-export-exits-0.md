# cut-export-exits-0

**Found by** a model that wrote none of the code, testing repmesh under stress.

**How it showed.** An export that a full disk cut short exited 0.

**Cause.** Java's printers swallow errors.

**Fix.** `Main` asks them after every command.

**Test.** `CutOutputTest`

**Cost.** A command also exits 1 if its reader closes the pipe early, as `head` does.
