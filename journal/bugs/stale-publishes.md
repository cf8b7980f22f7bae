# A stale node passed on a confirmation that was posted in its cut

**Found by** a model that wrote none of the code, testing cuts. **A part is open.**

**How it showed.** A node was cut off, and a confirmation was posted there. It was still `fresh`, so it signed. After 40 s it reached one seat, and passed the page on while it said `stale`.

**Cause.** `fresh` rests on heartbeats that are up to 9.5 s old, and a page that is signed [cannot be held back](../blocks-left-open.md#stale-publishes).

**Fix.** `Author` signs a confirmation only once W seats' heartbeats are newer than its post. So one that is posted after a cut began is never signed during it, and is dropped when the node turns stale. Verdicts pass the confirmations that wait. One that times out keeps waiting until it is 10 s old, or a node that reads heartbeats 5 s late could never confirm. Nothing that is sent has changed.

**What it costs.** A confirmation waits for the next heartbeats, and so does a lift that needs a `benign` one. Among seven real nodes on three crowded cores its 200 took 0.62 and 0.75 s in the median, where it had taken 0.23 s, and 1.0 s at worst. Over slow links it waits for one more trip. A node lets 40,000 wait at once, and answers more with 429.

**What it turned up.** In two seeds of the simulator a clock stepped between a signature and its 200. The node rightly refused, but had not yet told its listener that it was stale. It now tells it first.

## What is left

A confirmation that was posted before the cut is signed if the cut begins between those heartbeats and the page's arrival, or if the node can hear but not send. No wait closes that, since a cut can follow any last message.

The author then cannot tell whether the page has reached a silent seat. If it has, the author must send this very page or never write again. If it has not, the promise asks that it stay. Only holding the whole log back is safe in both. That loses the node's verdicts for its side of the cut, and for good if the node is the W-th seat.

A page could carry only the confirmation's hash, to be opened by a fresh node. Nodes of the last release could not score such a page, and their estimates of debts would differ. So it needs a stop of the whole mesh, and was not built.

**Tests.** `LateWordsTest.aConfirmationThatIsPostedInACutIsNeverSigned`, and the case `size/posted-in-a-cut.py`. `norDoesOneLeaveThatWasPostedBeforeTheCutAndSignedAsItBegan` is expected to fail.
