# feed-hangs-in-an-answer

**Found by** a model that wrote none of the code, testing repmesh under stress.

**How it showed.** A connection went silent within an answer, and the feed waited for ever.

**Cause.** A request's timeout ends with the headers.

**Fix.** `TimedBody` gives up after 20 s of silence, or of less than 1 kB/s, for every command.

**Test.** `NodeClientTest`

**Cost.** None known. `archive` still waits without limit for its answer to begin.

The first script knew the answer by its start, `{"reasons":`, and no longer reaches its case now that `stale` comes first. `lab/cases/stress/feed-hangs-in-an-answer` looks for that field anywhere, and is otherwise the same.
