# A wiped node on a thin link never repaired its disk

**Found by** a model that wrote none of the code, testing logs on real nodes.

**How it showed.** On 2 Mbit/s the node stopped at 9 of 210 pages. In 150 s it took in 38 MB for 6 MB of logs. It was `stale`, and every post got 503.

**Cause.** Eight searches each asked a holder for 256 kB, which is 8 s of that link. After 375 ms each asked more holders for the same. All had ended before the answers came, so those were dropped, and taught nothing.

**Fix.** `AnswerWindow` times every large answer, late or not, and keeps the best rate of 10 s. Upkeep asks only for what that rate brings in half a second and a round trip, and `AskProof` says how much. No holder is late before the link has had twice the time for all that was asked. After a rest the window begins at 32 kB.

**The same mistake elsewhere.** The refill asked six holders for 128 kB each, and `ClaimFetcher` for 512 kB every half second. Both now share the window, and may always have one question open, so repair yields to them.
[An author's backlog](backlog-jams-thin-link.md) had a further cause.

**The first fix let liars delay blocks.** Until a large answer had come, the refill took the link to be thin, and asked one holder at a time. So after a cut, three silent liars of 16 kept every certificate back for over 10 s, which `StalledCatchUpTest` showed. Like `ClaimFetcher`, the refill now yields only to a rate that was measured.

**Options that lost.**

- To bound the pages that are asked for: a page has 100 bytes to 30 kB.
- To wait while a holder's bytes still come: a liar can drip.
- To store an answer whose search has ended: a search now outlasts its answers, unless the link has just become much slower.

**What it costs.** After a rest, the first holder that is silent costs a second more. A wide link needs three to six round trips to reach full batches. A wiped node still gets the pages of the last minutes twice, by refill and by repair.

**Tests.** `ThinLinksTest.aWipedNodeWritesWhileItRepairsAndGetsFewPagesTwice` and `AnswerWindowTest`.
