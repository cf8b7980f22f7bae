# A mesh that is short of CPU, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/overload.md), [as they stood](README.md) at `eb5c5eb4`.

Every node pays for each page and heartbeat, whatever is in it. A late mesh must therefore sign less often, and must not take its own lateness for a fault. N, f and W are as in [the protocol](../../../docs/protocol.md).
[The detailed rules](gossip.md) say what one late node does among prompt ones.

| word | meaning |
|---|---|
| transit | How old the median seat's newest heartbeat was when it came |
| delay | The transit that over f seats report, up to 0.75 s, or that most report, up to 2 s. It is 0 while they keep up |
| gap | The least time between a seat's pages or heartbeats |

**All seats keep one gap.** *Threat:* the fast seats go on signing, and the queues of the slow ones grow without end.
*Rule:* a seat whose frames wait, or whose tick comes late, reports its transit in its heartbeat, if that is over 250 ms. The report also rises while news waits to be read. Up to 0.75 s it rises by 250 ms a second at most, and fades by 32. Beyond that it is the transit at least, rises by 62 ms a second, and fades by 125. The gap is three times what the delay exceeds 250 ms, up to 1.25 s, or 1.5 s among 3,000 seats: a watermark is up to five gaps and five delays old.
With a delay over 0.75 s the mesh is stale anyway, and the gap grows by three times that excess, up to 4 s.
Bundles are then an eighth of that gap apart, up to 125 ms. Where `page_gap_ms` is set they are at least a sixth of it apart, so at 1.5 s they go only with the rounds of receipts. Sweeps are a third of it apart, from 250 to 500 ms.
*Exception:* f liars and one slow seat can hold the gap at that 1.25 or 1.5 s. The mesh then stays `fresh`, and `repmesh_reported_delay_seconds` shows the slow seat.
*Code:* `gossip.Congestion`, `gossip.PagePace`. *Test:* `CongestionTest`.

**A late node hears votes first.** *Threat:* a block needs only its claim and W votes, but at a node that is short of CPU those wait behind the pages.
*Rule:* once frames have waited for 250 ms, a node queues what a seat of its cell relays, unchecked. When that link has no more frames, it hears each author's newest heartbeat, and then the pages. Each tick takes one page of each queue in any case. To every other rule a queued page is unread.
While new heartbeats wait, it tallies only in ticks and scores nothing. A node that is behind gives ticks about an eighth of its time: they are up to 375 ms apart, or 2 s while heartbeats wait or it trails the mesh.
*Exception:* it does so only while its newest certified claim is at most 10 s older than what it has read of W logs. If most seats report a delay over 0.75 s, that claim must be newer. Beyond 1 MiB of one relay, the oldest are read at once.
*Code:* `gossip.Relayer`, `gossip.UnreadItems`. *Test:* `VotesFirstTest`.

**Timeouts follow the delay.** *Threat:* every late answer is asked for again, through another relay, and with a checkpoint to hurry it.
*Rule:* a seat is silent only after the longer gap, or the one that `page_gap_ms` sets, and twice what the delay exceeds 250 ms. A page, a question for a final head and a poll wait eight times that excess longer before they are repeated, and a question for a final head stands as much longer. Checkpoints are that far apart, or a third of it while any author, even a liar, waits for one. A node that is fresh again waits as much longer for the heartbeats that spare it a poll.
*Code:* `replication.Rounds`, `replication.FinalRequests`, `route.Router`, `replication.finality.Checkpoints`. *Test:* `CongestionTest`.

**A retry reuses its page's receipts.** *Threat:* a post times out just before its page is stored, and its retry asks every seat again, and times out too.
*Rule:* for 30 s from its sending, the receipts of a page on which a post has timed out answer a retry, late ones too, unless too many [have lapsed](route.md#receipts).
*Code:* `replication.Rounds`. *Test:* `CongestionTest`.

**Upkeep yields.** *Threat:* after a fault all nodes repair their disks and read each other's finds at once, which keeps them congested.
*Rule:* in a congested mesh, late outcomes get one tick a second, with four questions and 16 pages. A node that is also `stale`, or lacks the time, repairs two other seats' logs at a time. Repair asks for a gap alone, or four pages, and not for those after it.
*Exception:* neither stops, since liars can keep up a congestion.
*Code:* `outcome.LateOutcomes`, `replication.read.Repair`. *Test:* `RepairTest`, `LateOutcomesTest`.

[The journal](../../congestion.md) has the designs that lost.
