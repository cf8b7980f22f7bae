# T5, A4: fresh while a block was 12 s late

**How it showed.** Above 300 seats, in a slow mesh, a block that needed the cold verdict of a seat that had just stopped came after 10.5 to 14 s, at fresh nodes.

**Cause.** Holders wait longer for a silent log in a slow mesh, and freshness did not count that wait.

**Fix.** [The rule of T2](bug-t2-fresh-while-a-lift-waits.md). Once a prefix has turned warm, a node waits for as long as the seats that have neither written nor been
spoken for since could block it (`AwaitedAccusers`). A seat counts as spoken for when the second wave of holders has been heard, and not when it begins.

**Test.** `HeldBackPromisesTest.aNodeThatOwesABlockForTenSecondsIsNotFresh`.

**Cost.** In a slow mesh, one seat that stops makes every node stale for some seconds if a prefix lacks just one seat. Liars can arrange both. In a mesh at ease it only raises `lag_ms`.

**What is left.**

- **The block is as late as it was.** The patience is what keeps a [late mesh](late-mesh.md) from drowning in excerpts, and shortening it has not been tried at that size.
- Freshness does not wait for the third wave, nor for the last seconds of dead seats on a prefix that looks cold ([H6](bug-h6-fresh-without-the-last-seconds.md), with a marked test for each of these two points).
