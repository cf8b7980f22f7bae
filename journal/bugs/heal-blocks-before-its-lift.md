# heal-blocks-before-its-lift: fresh nodes showed a block that newer clears had outdone

**Found by** the benchmark's judge, among 500 real nodes of which 145 were cut off for 50 s.

**How it showed.** About 4 s after the heal, over 300 `fresh` nodes showed two prefixes as blocked, typically for 0.13 s and at most for 5 s. Both had been cleared 37 s before.

**Cause.** This is by reading, and the test shows the same. A prefix is accused on both sides of a cut, with no quorum on either. Then the large side clears it. Those clears cannot lift, since the logs out of reach could hide newer accusations. The heal brings the missing accusations and frees the clears at once, and the older quorum's certificate comes first.

**Fix.** A new block that is older than a waiting quorum of clears begins 4 s after it was found or claimed. A node that has yet to fetch the clears goes by the certificate of their wait.

| option | |
|---|---|
| Wait for as long as the clears do | Nodes that already show the block would differ from the rest, and hidden accusations would have no block |
| Hold the claim back | The quorum would still be `local`, and it holds the watermark meanwhile |

**Test.** `LiftsInACutTest.aHealBeginsNoBlockThatWaitingClearsHaveOutdone`, and the one after it for the bound. It has not run again among 500.

**Cost.** Such a block is 4 s later. By the verdicts in reach it is not owed at all.

**What is left.** If the other logs come over 4 s after the quorum, the block begins, marked `stale`, as any does whose lift waits.

## The rest of that run

Counted from the 200, its judge also had 625 late blocks and 5 late lifts at `fresh` nodes. One block in eight, and four of the lifts, were traced node by node. All were at three wiped nodes, for under half a second from their first `fresh` word. Their event streams were still re-sending their state, and their lists were right at that time.

So that is the judge's fault, and it is open. To count a node as not `fresh` until the state has been re-sent would not do: its status can say `fresh` before the stream opens, and a stream that never ends its state would hide every wrong answer.
