# N5: a recovered confirmation stopped all verdicts at a stale node. Fixed in part

Found by an independent tester of the core, on real processes.

**How it showed.** All 7 crashed while confirmations were posted. Four returned, and an operator vouched for their disks. Those with such a draft said `writable`, and answered every verdict with 503.

**Cause.** A recovered draft was never replaced, and one that confirms is sealed only by a fresh node.

**Fix.** If [no earlier life can have sealed it](n2-a-draft-that-waited.md), it loses its entries as soon as a verdict waits behind it. That is so after `repmesh recover`, and if enough seats lack the draft.
Otherwise the node now says that it is not `writable` and why, and takes `repmesh recover` then too.

**Tests.** `WaitingDraftsTest.aStaleNodeWhoseDiskIsVouchedFor...` and `oneThatWaitsToSealAConfirmation...`.

**Cost.** Such a confirmation, which was never acknowledged, appears only if it is retried.

## Left: N5-held

Many seats hold the draft, the node stays stale, and nobody vouches: it takes no verdicts (`WaitingDraftsTest.itNeedsNoOperator`). The node hears and holds the same in two cases:

1. It crashed before it sealed the draft.
2. It sealed the draft, the seal reached only a seat that is now silent, and the machine was put back from a snapshot of just before.

Another page in that place forks the log in the second. Sealing the draft publishes a confirmation from a stale node in the first. Every later page needs one or the other, so it waits.
