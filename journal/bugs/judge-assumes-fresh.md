# The benchmark's judge guessed when a node was fresh, and excused it for two minutes

**Found by** a model that wrote none of the code, reading the judges, and [in runs that were short of CPU](short-of-cpu.md#a-node-that-is-slow-to-say-stale).

**How it showed.** A status that took over 3 s counted as not `fresh`, which hid wrong answers just under load. A node that took seconds to say `stale` was taken for `fresh` until a second before, which invented some. And a node that a fault had struck owed nothing until it said `fresh`, for up to two minutes, where 20 s are promised.

**Cause.** The judge knew a node's state only from a poll, and took silence for an answer.

**Fix.** `FreshnessPoll` hears the marks of the events too, and silence says nothing: a node is `fresh` between two words that both say so. `Outages` ends an excuse 20 s after the fault, and a node that is later fails the run.

**What is left.** The second count takes a verdict from its 200, and not from when W seats held its page, which no client can see. It makes no run pass.

**Tests.** `FreshnessPollTest`, and `JudgeTest.aFaultExcusesItsNodeForTwentySeconds…`. Two tests of `JudgeTest` changed: the second of margin is now in the recording, and a node that never returns owes its blocks.
