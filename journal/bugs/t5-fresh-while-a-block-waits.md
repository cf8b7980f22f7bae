# T5, A4: fresh while a block was 12 s late

**Found by** the outside checks of `237feff`.

**How it showed.** Above 300 seats, in a slow mesh, a block that needed the cold verdict of a seat that had just stopped came after 10.5 to 14 s, at fresh nodes.

**Cause.** Holders wait longer for a silent log in a slow mesh, and freshness did not count that wait.

**Fix.** [The rule of T2](t2-fresh-while-a-lift-waits.md). Once a prefix has turned warm, a node waits for as long as the seats that have neither written nor been
spoken for since could block it (`AwaitedAccusers`). A seat counts as spoken for when the second wave of holders has been heard, and not when it begins.

**Test.** `HeldBackPromisesTest.aNodeThatOwesABlockForTenSecondsIsNotFresh`.

**Cost.** In a slow mesh, one seat that stops makes every node stale for some seconds if a prefix lacks just one seat. Liars can arrange both. In a mesh at ease it only raises `lag_ms`.

## The block was late

**Fix.** The stretched waits keep a [late mesh](../late-mesh.md) from drowning in excerpts. A budget does that as well. So each holder has a few **early turns**, in which it goes as soon as it would in a mesh at ease:
8 at once, and 20 a second for the whole mesh. Beyond those it waits as before. A node that is short of CPU takes none.

**Test.** `SilentReportersTest.alsoInTimeInASlowMesh`.

**Cost.** A slow mesh carries up to 20 more excerpts a second, after a burst of 8 for each seat, and its holders begin to read a slow log sooner. This has not been measured on a late mesh of hundreds.

## Seats that died in a burst

**Cause.** Eight early turns cover the last seconds of a log at 3,000 seats. The seats of a smaller mesh seal pages more often, and it has fewer holders.

**Fix.** The burst is 24,000 for the whole mesh, as it was at 3,000 seats: 72 for each of 330. A node that is short of CPU at all keeps to 8.

**Test.** `alsoIfTheirLastSecondsAreMoreThanAHolderMayPassOnEarly`.

**Cost.** Under 3,000 seats, a mesh on slow links can carry that many early excerpts at once. This has not been measured on real nodes.

## What is left. Open

What the early turns do not cover is as late as it was, and at 3,000 seats nothing has changed. Liars can use the turns up with logs of their own (`alsoIfLiarsHaveUsedUpTheEarlyTurns`, marked).
Nodes [say `stale`](h6-fresh-without-the-last-seconds.md) meanwhile.

Turns for each log would stop that, and were not built. On slow links no holder hears the others in time, so each of a log's 58 would send it all: 460 MB to every node after a loss of 40% (arithmetic).
