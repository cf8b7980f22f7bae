# retries-spend-the-budget

**Found by** reading.

**How it showed.** It has not, on real processes. While other seats used up the mesh's budget of confidence, a client's retries and refused posts could use up the node's own share. A request of 5,000 needs all of that.
And a node that lagged refused every request of over 2,500 entries, however seldom they came.

**Cause.** The budget was charged before the post was judged. And a request had to leave as much of the usual rate's bucket as it took, which one of over half cannot.

**Fix.** Only a post that is queued for a page is charged. A full bucket admits any request.

**Test.** `ConfidenceBudgetTest`, `BackpressureTest`

**Cost.** At a node that lags, small requests can get a 429 just after such a large one.
