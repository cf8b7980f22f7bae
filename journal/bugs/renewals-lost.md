# renewals-lost

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** After an outage of over a life, about 4,600 of 5,000 renewed blocks ended 38 minutes early, at fresh nodes. So did renewals that a bare majority had taken (renewals-lost-in-outage, renewals-lost-in-bare-majority).

**Cause.** Whether a renewal could wait in the queue was judged by the watermark, once. The queue holds no watermark back, and after an outage that jumps past the whole life.

**Fix.** It is judged by the mesh's time, and again every 10 s. A renewal that cannot wait becomes due. Judging at every tick made the test 20 times slower.

**Test.** `OwedWorkTest`

**Cost.** After a long outage the mesh is stale until its renewals are certified.
