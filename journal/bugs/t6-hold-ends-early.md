# T6, L13: a hold ended early after a long outage

**Found by** the outside checks of `237feff`.

**How it showed.** Above 300 seats, if no majority tallied for over 11 minutes, a block ended a life and a hold after its last *told* quorum, which can be up to a life early.

**Cause.** Quiet accusations passed `Rules.tellableMillis` untold, and no node counted anything that old.

**Fix.** The [recount](y1-expired-untallied.md) reads entries as well as news, from each log's holders, and finds the later quorum. Its cost is on that page.

**Test.** `HeldBackPromisesTest.aHoldOutlastsAnOutageByAllTheVerdictsThatWereAcknowledged`.

**A first try** had reporters tell their old accusations again. It failed for an accuser that was still dead, had no agreement on the result, and no bound on its table.

**Left.** A node that is cut off or stalled until a hold ends drops the block, though quiet accusations from before had renewed it ([F6](f6-a-hold-ends-early-in-a-cut.md)). It says `stale`, and has the block back before it is fresh.
