# What a reporter tells, and when

*Status: deleted design. Subject: gossip.*

## The problem

A node's cost is the items it hears plus the pages it checks. The baseline told every verdict at a
fixed pace. At 3,000 nodes that is 465,000 items a second, and the time to block is most of one gap
between pages.

## What to tell

This is the first rule. [Cold verdicts](cold-verdicts.md) has replaced it.

Rig, 3,000 seats, one run each, side by side on like 8-core AMD EPYC machines: 90 s of warm-up and 150 s
timed, with the burst. All five ways are in commit `1200355`, and were measured on `d44bb84` plus that
commit, before headers were abridged:

    REPMESH_JAVA_OPTS=-Drepmesh.rig.telling=LOTTERY ./repmesh bench rig --nodes 3000 --seconds 150 --warmup 90 --json

| told | pace | items/s | news, Mbit/s | in, worst minute, Mbit/s | cores | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| everything | hurry | 465,000 | 15.1 | 26.6 | 0.78 | 541 | 901 |
| all but accusations of a sated prefix | hurry, with a site dying | 327,000 | 11.2 | 25.9 | 0.78 | 526 | 877 |
| the same | fixed, 667 ms | 332,000 | 11.3 | 23.8 | 0.75 | 499 | **718** |
| the same | fixed, 2 s | 336,000 | 10.6 | 21.0 | 0.59 | 1,461 | 2,528 |
| and a 1 in 8 lottery while cold | hurry | 156,000 | 6.7 | 17.1 | 0.61 | 549 | 2,229 |
| the same, with a site dying | hurry | 154,000 | 6.7 | 17.1 | 0.69 | 554 | 3,842 |
| the same, with colluders keeping prefixes warm and delaying relays | hurry | 185,000 | 8.0 | 26.4 | 0.90 | 613 | 4,121 |

The rig's own pool ran late in most of these (by 0.1 to 1 s at p99, and by over 2 s in the fourth and
last rows, which it therefore rejects). That hurts the lottery most, since it waits to see a prefix
warm up. The plain run of the second row fell on a slower machine and collapsed; see
[overload.md](overload.md). Both runs with a dying site also had two blocks 15 s late, decided in the
second of the crash.

**Chosen: hold back only what a blocked prefix does not need.** A prefix is *sated* at 20 points over
the threshold, where it would stay blocked without the liars. Its accusations wait at their reporter,
and are told with their age when its support is about to fall or clears gather. That also removes
nearly all repeats, since by Zipf's law 98% of them are on blocked prefixes (arithmetic), so "no
repeats" was not built by itself. Meshes under 200 seats tell everything.

The lottery lost on three counts.

- It adds a round: the winners must be told before the rest know to tell. That is the p99.
- It did not reach 10 Mbit/s either. Headers, heads and framing were then two thirds of the traffic.
- A reporter that dies takes its untold verdicts with it, though they were acknowledged. A site of 5%
  takes up to 0.4 points from a prefix that was cold at the time (arithmetic), so one that barely
  crosses is never blocked. With the chosen rule a death can only shorten the hold of a block. The runs
  above do not show this, since their site returns after 15 s.

The lottery built here calls a prefix warm when one point has been told, so a prefix never cools. One
that counts only winners would save more in a long run, and would be no faster.

**The price** is the traffic target, which is missed, and `support`: above 41% it is a floor. Drawn
evenly from all prefixes, 998 in 1,000 are within 2 points; drawn by traffic, 63%, and all of those that
are not blocked.

**Not tried.** If a page committed to its untold part apart, followers could fetch that part from the
witness when a log falls silent, and a lottery would be safe. A dead site would then cost each node
about 20 MB at once (arithmetic).

## When

This is the first rule. [Patience](patience.md) has replaced it.

A verdict is urgent if its prefix is within two points of the threshold, or is gaining fast enough to
cross before the next idle page. Urgent pages go at once, within a budget of 4,500 pages a second for
the mesh at 3,000 seats. It was the same for every size, and is now [less in a smaller mesh](overload.md#a-slow-minority).

At 100 nodes this is most of the gain over the baseline. At 3,000 it was a **wrong guess** that hurry
would be rare. With 52 attacks a second, each seen by 800 sensors or more, every sensor always has
something urgent: 4,430 to 4,490 pages a second, the whole budget. And a fixed pace at the same budget
was *faster* (718 ms against 877 to 901), since it does not wait to see a prefix heat up. So a reporter
that has had to wait for its budget now keeps a fixed pace for its next six pages (`950ece1`).

It follows that on this traffic the p99 at the target cannot go much under one gap plus the pipeline,
and the gap is set by what a page costs. 0.3 s would take about 15,000 pages a second (arithmetic).

## The code of items

Items were a kind, a prefix and a confidence in whole bytes: 6.7 bytes on the benchmark's mix of /24, /32
and /64 (arithmetic). They are now sorted, and sent as Rice-coded gaps: 4.05 bytes (rig). The addresses
of that mix hold about 3.2 bytes and the confidences 0.7, so only a dictionary shared between sender
and receiver could do much better.
