# When clears end a local decision

*Status: stands. Subject: blocks.*

**The problem.** After a lift, each node whose own sensor had accused the prefix fell back to `local` and went on
dropping its packets for up to ten minutes. No list showed it. The test with real nftables had an enforcing node that
reported nothing itself, and the simulator's checks look only at `block`.

The options were compared by reasoning, and only the last was built.

| option | what goes wrong |
|---|---|
| forget the own verdict when a block is lifted | nothing ends a decision that was never pooled, and a replay of the log brings it back |
| no `local` while clears lead | one old quorum silences the sensor for 70 minutes |
| compare the verdict's stamp in the log with the clears' time | a verdict that a cut kept out of the log is stamped after the clears |
| **compare the time of the first try, and the stamp only for verdicts from before the start** | see below |

A quorum's time is that of its oldest member, so liars cannot end a decision by topping up older clears.

Two things were not obvious. The pool did not look for a newer quorum of clears while an older one led, since that
changed nothing before. And a starting node replays its own verdicts before it has the clears, which would drop a
freed partner's packets again for as long as it syncs. So it acts on them only once it is fresh or stale; its
enforcers keep what they had until then.

**What is left.** First tries are kept in memory. If a verdict reaches the log only after the clears *and* the node
restarts, it counts from its stamp, as it does for every other node, for one life at most. A retry that reaches a
starting node makes a decision until the node has read its log back. Keeping first tries on disk would have cost an
fsync for each request that is not acknowledged.
