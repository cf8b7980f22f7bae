# waiting-lift

**Found by** a model that wrote none of the code, reviewing the documented limits.

**How it showed.** A block whose lift waited for silent seats was a plain `fresh` answer. After a life, the acknowledged clears were forgotten.

**Cause.** Only nodes could be stale, not single answers. And a waiting lift was tallied from evidence that expires.

**Fix.** That prefix's answers and its row say `stale`. The node stays fresh, or silent liars could keep the mesh stale for an hour.
A lift that has waited for a life copies its clears and the newer accusations. Holding all evidence back instead would have let liars multiply it by six.
The copy was at first [only in memory](waiting-lift-forgotten.md).

**Test.** `LateLiftsTest`, `LiftsTest`, `WhyItWaitsTest`

**Cost.** Waiting lifts are reviewed for as long as their blocks last. Events and feeds do not carry the mark.
