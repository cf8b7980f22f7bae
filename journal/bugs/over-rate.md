# over-rate

**Found by** the outside check of overload.

**How it showed.** Ten nodes that were offered ever more acknowledged 37,000 verdicts a second, and later 18,000.

**Cause.** The allowance counts entries, but the cost is in blocks, and it admitted 47,000 new ones a second. [The feedback](../crowded-cores.md#overload) learns of that only seconds later.

**Fix.** A node admits 2,000 of confidence a second, and more only while all that it hears is under N times that. A lower rate of entries would also have held back weak verdicts, and three sensors that see a whole botnet.
The feedback stays, for machines that cannot decide even so much.

**Test.** `ConfidenceBudgetTest`. On eight cores the check now passes, in one run: 29,100 a second at the peak, and 25,800 of the 200,000 offered last. The first figures are from five cores.

**Cost.** The peak is lower, and a large burst in a small mesh takes longer to post.
