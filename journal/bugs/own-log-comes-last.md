# A wiped node got its own log no sooner than all the others

**Found by** a run of `bench outages-and-restart` on 100 real nodes, at `c70dadfb`.

**How it showed.** A wiped node on a busy machine was `fresh` 36 s after its start, where 20 are promised. For at least the last 13 s it held the mesh's blocks, at a lag of 2 s.

**Cause.** A node is not `fresh` without its own sensor's live verdicts. The refill asked for those first, but in one question with up to 256 gaps of other logs, and an answer has one page of each gap in turn. So the own log was complete only when nearly all were.
That this is what held the real node back is by elimination: it had no profiler.

**Fix.** The own log gets a question to itself.

**Test.** `RefillTest.aWipedNodeGetsItsOwnLogLongBeforeTheRest`. Among ten simulated seats with two minutes of pages, a wiped one was `fresh` in 3.3 and 3.4 s, against 4.8 and 5.4.

**Cost.** None.
