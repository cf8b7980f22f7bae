# R1, R2: one liar kept a recount going for good, and busy holders ended it too soon

**Found by** [an independent review](../review-recount.md).

**How it showed.** R1: after a restart of all 16 seats, one liar handed out back-dated pages of its own log, one each second. All nodes stayed `stale`, and took no confirmations, for as long as it liked.
R2: the three holders of a quorum's pages dropped half the questions, as they do for a peer that has used its ration. The others' recounts ended without the block, and were never run again.

**Cause.** A recount had no bound on its time. And once most holders had said that they lacked a page, it did not wait for the others.

**Fix.** Each holder has 3 s in all for its pages of one log. One that is linked and silent is asked three times. If a recount has given up on more logs than can be liars',
it backs what it has found and begins again with twice the patience. Whatever happens, it is over once all that it could find has ended: within an hour.

**Tests.** `SteeredRecountTest`: `aLiarThatHandsOut*`, `holdersThatAreBusy*`, `aRecountThatNeverGets*`.

**Cost.** A silent liar costs 3 s for each dead log that it holds, where it cost 1 s. If pages of many logs are lost or archived and a holder is also silent, nodes say `stale` for up to an hour.

**Left.** Each liar still costs some seconds for each log that only liars hold. A few honest logs, no more than can be liars', are cut short if their only holders in reach take over 3 s each, or are silent that long.
