# H8: witnesses that could not write let liars lift a block

Who found it was not recorded.

**How it showed.** Above 300 seats (simulated). The disks were full, and three liars topped up three old clears. Five of the six newer accusers had answered, but their pages were late at one node. It lifted.

**Cause.** An answer in a page [names the logs that it speaks for](t1-topped-up-clears.md#witnesses-answered-for-logs-that-had-answered-them-t1-late-relay). One in `LastPage` named only the prefix, and so stood for every log.

**Fix.** Both are the same answer. No quota pays for the direct one, so a node keeps it only for a contested prefix, and only the logs that its sender witnesses.

**Test.** `SilentReportersTest.norDoThoseThatCannotWrite`.

**Cost.** `LastPage` has changed (`repmesh/15`). It carries 256 items, in turns. That was 256 answers, and is 23 if each names 40 logs. So many lifts at once are slower while most seats cannot write.
