# offers-expire-unasked

**Found by** [a review](../review-of-the-last-rules.md#suspected-from-reading-only), and then shown on simulated time.

**How it showed.** A node that was behind got an offer of 15,000 pages, and at its end one page of a dead seat. It said that it had swept, and never got that page.
The test also showed a second bug: after one page that all partners offered and none served, it ended no sweep for as long as it stayed behind.

**Cause.** The refill seeks only pages below a head that it knows. A new partner lists all heads, but a node that is behind draws none.
And each wait for the relay gave every item in the queue more time, also those that had been asked for in vain.

**Fix.** A partner whose pages were given up is asked for its list of heads again. A wait for the relay gives time only to the items whose turn has not come.

**Test.** `LateSweepsTest`

**Cost.** One such list for each loss. The sweep can still end before it comes, as after any timeout.

**The first fix caused a loop.** Every node asked for the list after any page that it gave up. Where two keys write in one guest's place, the list then named a head that could not be taken either: `MemberRecordsTest` counted 11,260 pulls against a limit of 8,640.
Now only a node that is behind asks, and only for a seat's page beyond every head that it knows.
