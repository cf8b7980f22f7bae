# readers-stall-core

**Found by** a model that wrote none of the code, testing repmesh under stress.

**How it showed.** 150 readers asked for 400,000 blocks and hung up. A sensor was kept out for 100 s.

**Cause.** Each list was one task of the core. The line served clients that had left, and sensors stood in it too.

**Fix.** Walks in steps, lines by kind of token, a check of the budget first, and gates that drop who has left. See [long requests](../long-requests.md).

**Test.** `GateTest`, `PrefixSnapshotTest`

**Cost.** A client that half closes gets a 503 if others wait behind it. A list is true of each prefix at some moment of the request, not of all at one.
