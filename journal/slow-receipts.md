# Slow receipts

*Status: stands. Subject: logs.*

**The problem.** [A run of 1,000 real nodes](where-the-time-goes.md) collapsed, with a tenth of the relays dropping or delaying what they should pass on. At 15% of the load a post took 2.6 s, and each node sent 39 `ASK_RECEIPT` a second. The deciding verdict then waited 2.2 s for its page. Polls of all seats began that, but the acknowledgements fed it:

- A lying relay kept its role as long as pages could do without its cell. That cell pulled those pages, and the author had no margin left for slow seats.
- A stand-in relay cost a question to each seat of its cell, for each page.
- Each waiting page was repeated by itself. From its second timeout one silent seat put a relay on trial, so every cell got a stand-in.
- Slow receipts put pages up to 2.25 s apart, and so delayed verdicts.

**The result.** [The route](../docs/protocol/route.md#relays) has the new rules. Among 500 real nodes with such liars, after the first three steps below, a node sent 0.5 `ASK_RECEIPT` a second and repeated one page in six minutes. A post took 1.2 s at p99, so the goal of 1 s is missed. Pages were 650 ms apart. Other changes are in that run too.

## Each step

All seats run the real core in the lab's simulated world, with the timers of 3,000 seats, 14 uneven sites and up to 20 ms between them. A tenth are selfish relays. A slow seat reads everything 0.3 to 1.8 s late. Each row is one run of one seed, and counts are what a node takes in a second. The harness is not in the repository.

**A spell of lag.** 112 seats, 5% slow. For 8 s every packet takes 400 ms more. Each row includes those above it.

| step | `ASK_RECEIPT` in the first 4 s | and 4 to 8 s after the spell | relays replaced in the first 4 s | links after | p50 to block, s | p99 to acknowledge, s |
|---|--:|--:|--:|--:|--:|--:|
| before | 79 | 105 | 3.2 | 81 | 5.4 | 4.9 |
| Relays are judged against the others, the way is shown once in 5 s, and only the oldest page is repeated | 77 | 10 | 1.3 | 79 | 5.2 | 3.9 |
| Twelve pages may wait, at the usual gap | 113 | 10 | 1.4 | 79 | 4.4 | 2.7 |
| A seat on trial counts as the way, `ASK_FINAL` is repeated every 3 s, and a keeper answers from memory (`ca31f338`) | 69 | 12 | 1.4 | 79 | 4.4 | 2.8 |
| No timeout while marks come in, and a later first one if hardly any have (`b9312e56`) | 10 | 4 | 0.1 | 63 | 4.4 | 2.7 |

**The steady state.** 160 seats, before and after the first two steps.

| seats | `ASK_RECEIPT` | `FORWARD` | pages pulled | p50 and p99 to acknowledge, s | p99 to block, s |
|---|--:|--:|--:|--:|--:|
| no liars, before | under 1.5 | 54 | 0 | 0.56, 0.91 | 1.6 |
| liars, before | 4 | 57 | 17 | 0.61, 1.06 | 1.8 |
| liars, after | 1 | 50 | 2 | 0.59, 0.97 | 1.6 |
| liars and 10% slow, before | 56 | 105 | 14 | 0.79, 1.46 | 1.8 |
| liars and 10% slow, after | 5 | 61 | 3 | 0.74, 1.17 | 1.6 |

With twice the work that the CPUs can do, [congestion control](congestion.md) sets the times, and these steps change little: 6.5 s to block at p99 before, and 6.1 after.

## A congested mesh with 30% away

Among 1,000 real nodes in such a cut, at a gap of 1.6 to 2 s, the larger side refused half its posts. It stored each entry twice, and a node sent 45 `ASK_RECEIPT` a second. A round ended with no receipt to spare, so one link that closed made its retry ask every seat again. An `ASK_FINAL` also lapsed before it was repeated, and checkpoints were 3.5 s apart.

| 80 simulated seats, a tenth selfish, links that come and go, a gap of 1.1 s; 12 to 24 s after 30% died | `ASK_RECEIPT` | 503s a second, of 2.8 posts | p50 to acknowledge, s |
|---|--:|--:|--:|
| before | 18.5 | 3.0 | 6.2 |
| A stored page goes on taking receipts, and `ASK_FINAL` stands until its repeat | 9.3 | 2.4 | 5.0 |
| Checkpoints that an author waits for are one stretch apart | 8.7 | 2.2 | 4.8 |

The 503s remain. The second path waits for a page and then for a heartbeat, so at such a gap it takes about as long as a post may. With 70% more work for each message nothing was acknowledged in 30 s and the mesh turned stale, before and after. The cause was not traced. Nodes that are behind judge no relay, and 70% of the seats leave little room for lying ones.

The 30 failed dials a second are gossip's, two to each cell out of reach. They were left: the cut-off side made 42 at 0.13 core in all.

## What failed

- **The guess that selfish relays alone would show the collapse.** They cost a tenth of a second. It took slow seats or a step in latency as well.
- **The larger window by itself** sent more questions in the lag, not fewer. While a trial was open, each new page showed every seat the way again.
- **Putting a timeout off at a node that is behind.** It reads its marks slowly, so it turned too late from a third that were silent. `SlowReplicationTest` found that.
- **Giving a stand-in 15 minutes in every case** was ruled out by reasoning: every author would keep a second link to a site that had once been slow.

## What it costs, and what is left

- A first timeout comes 800 ms later if under a tenth of the seats have answered, as when a cut has just begun.
- A post's time is mostly waits: up to a page gap, 110 ms for the bundle, and 200 for a seat's next sync. One slow seat makes its relay hold the cell's receipts for the whole 230 ms.
- A liar that passes on just over half of its cell's receipts keeps its role until pages time out.
- No simulation had over 400 seats, and the last two steps have not run on real nodes. At 400, with liars and slow seats, the p99 was 1.34 s. The simulated dials take time, but none fails.
