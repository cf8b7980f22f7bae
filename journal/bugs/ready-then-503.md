# ready-then-503

**Found by** outside checks on crowded cores, with ready-then-partial and refused-with-no-fault.

**How it showed.** Five of 40 nodes that were ready gave a 503 to their first post. In other runs one was ready and then `partial`, and one refused a post before any fault.

**Cause.** Not found. On simulated time, 40 nodes that restart acknowledge a post made in the very moment in which they turn ready, also on links of 400 ms. A node that falls behind is no longer ready by the time that it is `partial`.
That leaves a lack of CPU after the answer, which no test has shown.

**Fix.** None. `fresh` speaks only of decisions, so a restarted node can still say it before it can write.

**Test.** `ReadyNodesTest`

**Cost.** None.
