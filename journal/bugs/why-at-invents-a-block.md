# why-at-invents-a-block, why-at-denies-a-watch: `why --at` took a guess for a fact

**Found by** a model that wrote none of the code, testing the operator's tools.

**How they showed.** A node was cut off while a prefix with a quorum was allowed, or paused, at all others. After the heal its `why --at` said "It was blocked" and exited 0, though no node had blocked it. And among 22 seats a cut-off node said `none`, unmarked, for a time at which it had itself said `watch`.

**Cause.** A block that was learnt later replaced the record of a `stale` time, though the policy of that time was not learnt with it. A past watch is tallied again from the logs, and `none` was doubted only if verdicts had expired, not if logs were out of reach.

**Fix.** The record of a `stale` time stands, so a node that showed nothing then says `unknown`. `none` is `unknown` too while any log is out of reach.

**Cost.** More answers are `unknown`, with exit 1.

**Test.** `HistoryFilesTest.aBlockThatIsLearntAfterACutDoesNotReplaceWhatTheNodeSaidInIt`, `PastReasonsTest`.
