# ready-then-503

**Found by** outside checks on crowded cores, with ready-then-partial and refused-with-no-fault.

**How it showed.** Five of 40 nodes that were ready gave a 503 to their first post. In other runs one was ready and then `partial`, and one refused a post before any fault.

**Cause.** Not found. On simulated time, 40 nodes that restart acknowledge a post made in the very moment in which they turn ready, also on links of 400 ms. A node that falls behind is no longer ready by the time that it is `partial`.
That leaves a lack of CPU after the answer, which no test has shown.

**Fix.** None. `fresh` speaks only of decisions, so a restarted node can still say it before it can write.

**Test.** `ReadyNodesTest`

**Cost.** None.

## Under a fixed share of CPU

Thirty real nodes started together, and each got one post as soon as it was ready.

| cores a node | starts | first posts | `fresh` before ready, at most |
|---|--:|---|--:|
| 0.10 | 3 | all 200, in 2.4 to 3.4 s at the median, and 4.0 at most | 5 s |
| 0.067 | 1 | 11 of 30 got a 503; the median took 4.7 s. Twenty seconds later all got a 200, within 2.1 s | 12 s |

The slowest had all their links. So the 503 is the post's 5 s running out at holders that are short of CPU, most of all while their code is cold. Being ready cannot show what time others will have.
That would also explain refused-with-no-fault, which came as another mesh started on the same machine. Its record cannot prove so.

It stays open: `ReadyNodesTest.aReadyNodeAcknowledgesThoughTheOthersHaveJustRunShortOfCpu`. A trial page before being ready would warm the code, but would write to a log at every start.
