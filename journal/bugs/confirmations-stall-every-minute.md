# Many confirmed prefixes stalled every node once a minute

**Found by** a model that wrote none of the code, testing limits on seven real nodes.

**How it showed.** Two seats confirmed 32,000 prefixes, once. From then on every idle node hung for 7 to 26 s at each whole minute, and turned `stale`.

**Cause.** `CertifiedOutcomes.review` asks `LateScores` what each older quorum has judged. That streamed a `tailMap` and stopped at the end of the prefix. But a stream of a sub-map first asks for its size, which walks all of it. So the review was quadratic, and so were `GET /v1/outcomes` and the refunds.

**Fix.** The view ends with the prefix. It costs nothing.

**The same mistake elsewhere.** Every sub-map and sub-set in `core`, `node`, `sensor` and `cli` was read. Three more were streamed by readers that stop early, and now step from key to key: `CertifiedHistory.before` (once for each missing claim), `PageRuns.forEachEarlierRun`, and each page of TAXII. No test counts their work.

**Test.** `ManyOutcomesTest` counts the entries in the views that 2,000 questions take: 4 million before, and 4,000 now.
