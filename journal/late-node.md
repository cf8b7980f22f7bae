# A late node reads before it asks

*Status: stands. Subject: overload.*

## The problem

[In the rig](hearing-everything.md#a-slow-node-makes-itself-more-work) a node that fell behind never caught up. Links take turns, so a partner's
small offer overtakes the relays that came before it. The node then pulls what is already in its sockets, times out, pulls from every partner,
and opens a refill for every log. At 1,000 seats half of all new items came by pull, and 1,320 items a second came twice.

## Options

`SlowNodeTest` has 40 seats that run only gossip. One reads half as fast as it needs to for 12 s, and then 1.3 times as fast. Links take turns, as real ones do.
The table shows the two seconds that begin 24 s later, over three seeds. About 60 kB come by relay in that time.

| rule | sweeps trail by | pulled and refilled | frames still wait |
|---|---|---|---|
| none | 31 to 34 s | 239 to 364 kB | yes |
| no sweep while frames wait and fewer than W heartbeats are on time | 0.6 to 1.0 s | 60 to 81 kB | **yes, for good** |
| the same, and for as long again while frames still wait. **Chosen** | 0.4 to 0.7 s | under 3 kB of each | no |

The second row was our first design, and the test refuted it. The busiest links are read to their end last, when W seats are long on time.
The node then pulled those links' items, and the pulls took just the room that it needed to catch up.

Two simpler rules were rejected by reading, and tests hold both cases:

- **"Frames wait" alone.** Liars can keep frames waiting at every node, and so stop all sweeps.
- **That, and late heartbeats.** A node that is cut off but for one bridge, and flooded, would never look for the bridge. So the relay must also be moving W logs on.

## What else waits

While a node is behind it polls no marks for upkeep, scores nothing, asks for one certificate in 2 s, and makes no list of all logs for a partner
whose cursor went stale in its own queue. No seat becomes silent, or the node would take itself for every log's witness and keep every page.
Before that, at 3,000 seats, lists took 0.03 core, and one node asked for certificates 378 times in about a minute. These gains were not measured apart.

A start asked every seat for the time if its sample had not answered in 3 s. One start at 3,000 seats took 3.8 s, and keep-alives then took 0.06 core.
The wait is now longer by a millisecond for each seat. Two later starts that took as long did not ask all.

## The false and missing blocks of the starved runs

All 53 false and 20 missing blocks of those three runs are of prefixes that the trace lifts 15 s after their block. The judge does not read `stale`.
It calls a block missing if it is over 15 s late, and false if it shows over 25 s late. Those runs had a p99 of 34 to 47 s.
A new run whose latest block took 16.2 s had none of either.

`LateNodeTest` plays that story. The late node does show the block after its lift, and says `stale` whenever it does.
The old runs did not record `stale`, so for them this is an inference.

## What is left

- Liars who have most of a node's cell, relay W logs just late enough, and also fill its CPU can keep it from sweeping.
- A mesh in which most nodes stay behind sinks no liar meanwhile.
- A node that is 30 s behind has links closed for the memory that their frames take. In one such run it then swept again, and `PullQueue.prune` took 0.04 core.
