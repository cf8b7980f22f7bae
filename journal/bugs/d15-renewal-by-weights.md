# D15: a hold ended 20 minutes after support was 23%

**Found by** the outside checks of `237feff`.

**Cause.** A rise of weights caused a review only where it could change the state, and not where it made a newer quorum on a blocked prefix.

**Fix.** Each blocked prefix notes the rise that a newer quorum needs. When that comes, it is counted again as after a new verdict: within 20 s if its quorum's verdicts have expired, and within 150 s otherwise.
At once would have every busy block read at every small rise.

**Test.** `LastingSplitsTest#aQuorumThatARiseOfWeightsMakesRenewsTheHold`. **Cost.** A second sum in each review of a block.

**Left.** A rise that is undone before the recount renews nothing.
