# What a node does first after an outage

*Status: stands. Subject: overload.*

## The problem

After a fault every node that was struck fetches claims, replays its spool, refills, repairs and moves its marks, all at once. Only some of that makes it `fresh`. Among 100 real nodes that took 16 s after a cut, 24 after a loss of power and 36 after a wipe.

## The order

| first | what waited for it before, or beside it | page |
|---|---|---|
| The certified history, a whole window at a time | It came 28 kB at a time, and the replay went on beside it | [history](bugs/history-in-small-batches.md) |
| W heartbeats, from the certificates if need be | The node's whole backlog | [heartbeats](bugs/stale-with-the-heartbeats-in-hand.md) |
| The node's own log | All other logs | [own log](bugs/own-log-comes-last.md) |
| The refill | Repair, and marks that ran ahead of it | [marks](bugs/slow-backlog-makes-majority-stale.md) |

With all but the second row, and with other changes and 13 machines in place of 10, [the 100](large-runs.md) took 8.8 s after the cut, 20.3 after the loss of power and 6.5 after the wipe. No change was timed alone on real nodes, and that the replay yields to the history not at all.

## The simulator at the prices of 1,000 seats

A throwaway harness ran 50 seats in about six cells, with the timers of 1,000, and signatures and filing at 20 times their price. Speeds differed by 15% each way. Each seat posted five times a second and retried, and five attacks a second reached a quorum. A restarted node was 2.5 times as slow, fading over 20 s, and started after 4 to 7 s.
One seed each, at `c70dadfb` unless a row says otherwise. Times are seconds from the end of the fault.

| fault | a calm node's load | all `fresh` | none `partial` | the last 503 | the slowest block |
|---|--:|--:|--:|--:|--:|
| 30% cut off for 60 s | 27% | 1.2 | 11 | 14 | 3.5 |
| | 58% | 10.4 | 27 | 20 | 7.0 |
| the same, and marks and repair wait for the refill | 58% | 11.0 | 24 | 19 | 5.8 |
| 30% cut off for 50 s, with all four changes | about 70% | 13.6 | 24 | 21 | 6.4 |
| A restart of all | 58% | 28 | 28 | 35 | |

The model missed the small batches, since it has few claims, and no node as starved as real ones on a full machine. **The prices of 3,000 seats, and loads over 70%, were not run.**

## What is left

- **The larger side's watermark falls behind at a heal.** Among 500 real nodes all were `stale` from 11 to 15 s after it. The model does the same at 70% load, for 2.5 s. There no sweep ends for the 7 s that the smaller side's verdicts take to come in. The quorums that those complete then hold the watermark at the time of the heal until they are certified, which takes 4 s more at the congested gap. The real run is not traced.
- **That backlog comes mostly by pulls,** which compete with heartbeats: 6.2 GB against the refill's 1.7 in that run. The refill takes pulls over only at a node that is out of touch. To do so for old pages, once over *f* logs lack some, gained nothing in the model: the larger side was `stale` for 2.3 s, against 2.5. It was left out.
- **Repair still fetches most of a held log's refilled pages again.** It could prove them from the spool.
- **A start waits for CPU,** half of which goes to the compilers. Among 500 the replay took 14 s, and while frames wait it gets one step a tick.
