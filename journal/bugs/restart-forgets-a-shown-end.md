# restart-forgets-a-shown-end

**Found by** a model that wrote none of the code, testing forced rosters on real processes.

**How it showed.** A roster was forced while a surviving seat was down. That seat came back, and its log read 200 to its end. It then died, and the others restarted together. Its end was a 503 at every node, and after its new key for good.

**Cause.** A row that [awaits its author](force-shortens-absent-guest.md) is settled by the end that the author states, and nodes kept that only in memory. The next closing then carried the doubt. One seat that had been down meanwhile could do the same, since all accepted such a row from any maker.

**Fix.** A node saves the stated ends beside its key. A seat that has seen the end accepts a row without one only after the closing's usual wait, so a closing that has the end comes first.

**Cost.** One small write for each such log. If over 40% of the seats have missed the end, the next change of roster takes about 3 s longer, and carries the doubt as before. A seat that missed it gives 503 for that log's end until then.

**Test.** `ClosingCoversTest.anEndThatItHasShownOutlastsARestartOfAllAndItsNewKey` and `aSeatThatMissedItTakesItFromTheNextClosing`, which each failed without its half of the fix, and the case of this name.
