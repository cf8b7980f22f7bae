# new-key-drops-local

**Found by** a model that wrote none of the code, with [new-key-revives-retry](new-key-revives-retry.md).

**How it showed.** What a node's own sensor had accused at 1.0 was `none` after `roster rotate`, at a fresh node. After a plain restart it is `local`.

**Cause.** `RecalledVerdicts` read back only the running key's log.

**Fix.** It also reads the live pages of the seat's earlier keys from the disk. A key may be replaced because it leaked, and one forged verdict would make a `local` block. So it takes only the pages on the hash chain that ends in that key's own tail (`FormerPages`).

**Test.** `OwnBlocksAfterNewKeyTest`. The simulator's `LocalBlockCheck` took a new key for a new sensor, and so failed 5 of 20 seeds of `any-roster`. It now counts what was posted under an earlier key on the same machine, within the same life.

## Still open: new-key-and-wipe-drop-local

Without the old tail, nothing tells the sensor's pages from a thief's. With it, but without the data folder, the pages would have to be fetched from their holders, which was not tried.

`Decisions.recallIfEvicted` also knows only the running key. By reading, a verdict under 0.95 of the old key that a full table has dropped does not come back.

## Since then

This fix was taken out. No new key recalls an old one's verdicts, and the sensor reports what goes on again. See [retries](../retries.md).
