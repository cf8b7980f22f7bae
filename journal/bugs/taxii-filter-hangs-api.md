# taxii-filter-hangs-api

**Found by** a model that wrote none of the code, testing repmesh under stress.

**How it showed.** Eight filters of 3,900 words held up posts and probes for 20 s.

**Cause.** Each indicator was compared with each word, on the API's thread.

**Fix.** The words are a set, and the table is updated and searched on a worker.

**Test.** `FeedRoutesTest.aFilterOfManyWordsCostsNoMoreForEachIndicator`

**Cost.** A search by id still reads the whole table.
