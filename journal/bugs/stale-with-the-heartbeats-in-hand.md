# A late node stayed `stale`, though its certificates had the heartbeats that it lacked

**Found by** runs of `bench outages-and-restart` on 100 and 500 real nodes, in a build that printed each step of a start.

**How it showed.** A wiped node among 500, whose core's thread got a quarter of a core, held the mesh's history and *f* + 1 watermarks 11 s after its start. It was `fresh` after 41. Nodes among 100 lost 17 s in the same way after a restart of all.

**Cause.** `fresh` also takes recent heartbeats of W seats. Those waited in the node's backlog, which grew to 34 s. Each certificate that it [asked for](../certificates-ahead.md) is a set of such heartbeats, and it checked them, but took only their votes.

**Fix.** A node that trails the mesh hears them as it hears [the newest of its queue](../votes-first.md), if they are over 2 s newer than those that it has. The rule for `fresh` is unchanged, and liars could always relay heartbeats. A node whose pages are 25 s old still turns `stale`, unless it was away then.

One simulated node among 16 was slowed for 50 s. One seed:

| its share of the CPU that it needs | seconds that it was `fresh`: before | after |
|---|--:|--:|
| 60% | 35 | 50 |
| 30% | 12 | 32 |
| 20% | 10 | 26 |
| 12% | 9 | 9 |
| 50%, from a restart | 11 | 36 |
| 25%, from a restart | 0 | 24 |

Its slowest block took as long as before, and it was whole at most 2 s later.

**Cost.** A late node handles up to W more heartbeats in 2 s, with no further signature. That was not measured, and a node that keeps up pays nothing. A certificate of W − f seats does not suffice by itself.

**Test.** `TrailingNodeTest.theHeartbeatsInItsCertificatesKeepItFreshUntilItsPagesAreHalfAMinuteOld`
