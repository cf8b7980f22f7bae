# The fleet's health, from any node

*Status: stands. Subject: operating.*

**The problem.** Each node showed only itself and whom it heard. To learn which were stale or old took a token for each, and every sensor could die unnoticed: a quiet log looks like a quiet network.

## Where the facts travel

Only the last was built. The figures are arithmetic, for 3,000 seats.

| option | cost, or lack |
|---|---|
| The command asks every API | A file of 3,000 tokens, like the one that the signed policy replaced |
| The node asks every peer | A message, and links to peers that it has none with, at each refresh of each console |
| A status in every tenth heartbeat | Only a node's newest heartbeat spreads and is kept, so most would never be seen |
| **A section of every heartbeat** | 17 bytes with its tag, so 0.6 Mbit/s at 4,600 heartbeats a second. We had aimed at a dozen; the version as text is 6 |

The core keeps the newest heartbeats anyway. A request copies 3,000 references on its thread, and the API's thread decodes them.

A liar writes its own version, which reaches terminals, a page and Prometheus. So it is printable ASCII or voids the section, is only ever a text node, and is no label.

## When a sensor is alive

| sign | why not |
|---|---|
| Its last verdict | An hour without one is normal |
| Its open stream of events | Another thread holds that, and goes on while the reader hangs |
| **A call every 5 s from the reading loop, with a count of records** | Chosen. The count also shows an IDS that has died under a live sensor |

The heartbeat states the worst sensor, or a live one would hide a dead one. Names are saved, since a reboot is when a service most often fails to return. The price is a command to forget one.

## The page

Only open sites have rows, and sites in trouble come first. `FleetTest` opens all 3,000 rows in Chromium, which took 1.0 s once, on an overloaded machine. That list is written by the node's own code and served by a stand-in: no mesh of that size has been looked at.
