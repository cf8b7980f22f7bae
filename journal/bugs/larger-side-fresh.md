# larger-side-fresh, split-quorum: fresh nodes lacked an acknowledged block

**Found by** the simulator (seeds 2614 and 11704), and a model that wrote none of the code, comparing the limits with the promises.

**How it showed.** Three liars of 16 bridged a cut. Six honest seats got 200 for a quorum, while the other seven stayed `fresh` without its block.

**Cause.** A bare majority acknowledged a page, and could share only liars with the W seats that keep a node fresh.

**Fix.** A page takes the marks of N − W + f + 1 seats, and still of most. [The decision](../acknowledging-on-w.md#the-rule-that-was-kept).

**Test.** `AcknowledgedAcrossACutTest`.

**Cost.** From 11 seats on, posts get 503 with 41% to 49% of the seats away.
