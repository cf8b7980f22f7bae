# A slow node among 3,000

*Status: stands. Subject: overload.*

Since [the public holders](public-holders.md#what-it-costs), a node that had been throttled took a minute to catch up. Among 1,000 real nodes, [slow ones were stale off and on](full-size.md#a-thousand-nodes).

    ./repmesh bench rig --nodes 3000 --warmup 20 --seconds 70 --throttle-at 8 --throttle-for 15 --throttle-to 0.3

## The trace

We read the node's counters every 2 s, and took a profile.

| seen | cause | cure |
|---|---|---|
| 1,000 to 2,200 links closed in the throttle, and took 14 s or more to dial again. Pages that were lost with them left gaps to repair | A keep-alive was due after so many ticks, and a throttled node has one tick a second. Its peers wait 5 s. The public holders had doubled those ticks, and the links | Keep-alives go by time |
| In the throttle it read as few as 29 frames a second, and sent up to 3,000 | Its pages timed out while their receipts waited unread, and each timeout asks every seat | No timeout while the seats with unread frames would suffice, for up to 10 s |
| Afterwards it read 1.3 to 1.5 times what came, so 15 s took 44 s to make up. The profile was flat | The core's thread is three quarters full at rest, and `fresh` waited for the end of the backlog | It skips ahead |
| 5 to 10% of that thread checked the pages that it holds | Only relayed items were checked ahead on other threads | So are these, under a backlog |
| 4% went to repair that found nothing | It read back the new pages of 677 logs each second | Eight logs a second while behind |

## When to skip

[Skipping ahead](starting-under-load.md) was only for a node that lacks older pages anyway.

| a node also skips | why not |
|---|---|
| whenever it is 5 or 10 s behind | If all are late, all would drop the pages that blocks need, and then fetch them at a higher price |
| only outdated heartbeats, or receipts for old pages | By the profile each saves about 5%, and the time to `fresh` would still grow with the backlog |
| if it is 5 s behind and holds a certificate 2 s newer than what it has read. **Chosen** | The certificate shows that the mesh works without it, and liars cannot make one |

The first two were rejected by reading. What a node skips now counts as missed while it was away, so it is `partial` until it has all of it.

## Runs

One each, on a shared machine whose load varied. The rig ran up to 0.6 s late at its p99. Times are from the throttle's end.

| build | links lost | fresh, s | whole, s | slowest lift after, s | slowest block in the throttle, s |
|---|--:|--:|--:|--:|--:|
| before the public holders, `9324ebbe` | 560 | 15 | 33 | 13 | 12.6 |
| with them, and a profiler | 1,200 | 44 | 53 | 41 | 16.9 |
| with all five cures | 0 | 11 | 47 | 8 | 16.1 |

Two runs without the skipping were spoiled by other work on their cores, so the cures were not measured apart.

At 1,000 seats, held to 0.45 core for 45 s, the node had no late block, and was whole 5 s afterwards. It was stale once, as it began to skip, which made two lifts up to 13 s late.

## What is left

- **On 0.3 core blocks are late.** The core's thread then gets 0.15, and the upkeep of 3,000 links takes most of that. It has about one turn a second, and by reading a certificate of 600 kB takes five turns to read.
- **The missed block** did not recur in four runs. The judge calls a block missing if the node never shows it, and the trace lifts some 15 s after their block. One that is due just before the throttle comes 16 s late, so its lift can come with it. That fits, but the run's records are gone.
- **The node is whole no sooner.** The refill gets only what the thread can spare.
- **A node that starts among 3,000** [still takes 24 to 32 s](outages-on-one-machine.md#the-rig) on crowded cores, and 3 to 9 s on idle ones.
- **Pages that come from their authors are never skipped.** Among seven seats that is all of them, so `BusyNodesTest`'s slow node still turns stale.
