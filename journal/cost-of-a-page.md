# What a page costs, besides its signature, verdicts and votes

*Status: partly replaced by [trained-start](trained-start.md). Subject: speed.*

## The problem

Among 3,000, the links, the API, the spool, receipts, marks and sweeps took 0.42 core at 4,620 pages a second, and the collector and compilers 0.15 more. The aim was 0.2 at 7,500 pages. **It is missed:** at 4,620 pages they now take 0.35, and the JVM 0.11 with a trained cache. 7,500 pages were not run.

All runs were on eight cores of an EPYC machine that other work crowded, **one run each.** Figures are thousandths of a core. The same code differs by about a tenth between runs, so a gain under that is not shown.

## The limit

For one page of about 100 verdicts, by arithmetic:

| | µs |
|---|--:|
| A quarter of a write and of a read, in the kernel | 3.4 |
| 16 cache misses on its log's state: as it comes, and at its receipt | 1.6 |
| SHA-256 of 1,750 bytes: content, header, sections, link and the spool's tag | 1.2 |
| Nine copies of 1.1 kB | 1.0 |
| The kernel's cache of the spool | 0.6 |
| AES-GCM in and out, and two tags | 0.5 |
| **all** | **8**, or 0.04 core |

The node takes about 70 µs. Over half of that does not follow the pages: packets, posts and ticks. In the rest no method has 2%, and most is waiting for memory in some thirty objects of the page's log.

## Each change

`bench rig --nodes 3000 --traffic steady --warmup 30 --seconds 60`, profiled in seconds 52 to 77.

| | before | `222a78d1` | `38112661`, `5ff3144c` | what changed |
|---|--:|--:|--:|---|
| Sockets, Netty and TLS | 104 | 96 | 98 | Receipts share packets; a bundle takes one read |
| Giving receipts, and their route | 54 | 37 | 37 | SipHash for HMAC, 8; no tree, and no head made anew |
| The spool and the page cache | 56 | 35 | 33 | A flat index; the page that was just relayed is not decoded again |
| Sweeps | 17 | 10 | 9 | The feed is a ring of numbers |
| The API's thread | 50 | 43 | 33 | Only the second: posts are read 100 ms apart, and just before their page |
| The API's reads on the core | 18 | 11 | 12 | A seat's silence comes from a flat index |
| The rest | 116 | 108 | 101 | |
| **all** | **415** | **340** | **323** | |
| TCP segments sent, a second | 2,327 | 2,116 | 1,942 | |
| Median ms to acknowledge | 777 | 806 | 766 | |

The first column's machine was the slowest: its signatures took half as much again. So some of each row's gain is the machine's. Run keys came later, with longer records and more to decode. With them and a trained cache, at `a0057c31`, the sum was 347 and the whole node 959, where it had been 1,477.

Among 500 real nodes, at about that commit, a node wrote to its links 740 times a second, and sent 180 `FORWARD`, for 765 pages and heartbeats.

These were not measured by themselves:

| change | what called for it |
|---|---|
| A checkpoint's endorsements are counted once | 67 among 1,000 real nodes that were late |
| Tagged frames for the cell wait for its bundle, and bundles are further apart in a congested mesh | There a node sent 730 `FORWARD` a second, and 370 `RELAY`. Their machines spent about 0.4 core a node outside the nodes, mostly on the virtual network, we guess |
| A heard page is encoded in buffers that are used again | 38 of 185 MB/s allocated |
| A large record is not copied whole | 12 among the 1,000 |
| A heap that is filling is walked less often | Nine walks in a node's first minute |

## Upkeep in a congested mesh

After faults among 1,000 real nodes, the mean node sent 0.2 to 1.1 MB/s of `PROOF`, and 0.1 to 0.4 of `FINDS`. The proofs had about five times the bytes of the pages that were repaired. By reading, a search asked for everything from a gap to the log's end, and got up to 256 kB.
Now it asks for the gap, and [both kinds of upkeep yield](../docs/protocol/overload.md). **The gain was not measured among real nodes.**

To stop them was ruled out by reasoning: f liars and one slow seat can keep a mesh congested for good. They can now slow the scoring of late outcomes, to 16 pages a second from 2,048.

## Profiles in the class cache

For minutes, a third or more of a node's Java time is in the quick compiler's code, while the optimising compiler takes up to 0.1 core. A JDK 25 cache can hold profiles, so `scripts/train` records a node in a rig of 300. Nodes then optimise those methods as they start.

`bench rig --nodes 1000 --traffic steady`, the two side by side:

| | CPU before the load, s | seconds 5 to 20 of load | 20 to 45 | 45 to 70 |
|---|--:|--:|--:|--:|
| the usual cache | about 8 | 680 | 664 | 594 |
| trained | 12 | 549 | 533 | 488 |

Among 6 real nodes it was 274 against 315, for 4 s more at the start. In the rig of 3,000 the compilers took 37, where they had taken 74.

It is not the default. Training takes 90 s for each build, and tests start many nodes on few cores. It only brings forward what a node reaches after some minutes, so a run that uses it must say so. **The package has no class cache,** trained or not.

- **`-XX:+AOTCompileEagerly` cost 20 s at each start.** It queues thousands of methods, and the JVM walks its whole queue to choose each.
- **More inlining** gave the same code, 260 against 261 for the core's thread, and the JVM's usual limits took 6 s more before the load and 10 s in it.
- **Training with a quarter of the thresholds** gave slower code: 161 against 134 for the core's thread. We guess that the profiles were too thin.

## What gained nothing

| | result |
|---|---|
| Asking Linux to delay its acknowledgements before each write (`38112661`, taken out after `f4cf962a`) | 1.60 segments a write against 1.68, between two bare sockets that each write every 100 ms. It waits 40 ms at most, and mostly does so by itself |
| A young heap of 320 MiB, among 1,000 | The collector took 21 to 24 against 17 to 24, and a pause 47 ms against 20. What survives follows the time, not the number of pauses |
| Promoting after one pause; with that heap too | 20 to 25; 24 to 32 |
| No unloading of classes and code | 26 to 49 against 36 to 38 |
| **A wrong guess:** that agreeing on secrets stalls a node at its first receipts | 70 µs each, so 0.2 s for 3,000. Nothing was changed |

## Left

- **The collector takes 53 among 3,000.** It took 100 while closed ballots kept every heartbeat of the last 50 s alive. A histogram of the heap showed that, and no flag helped.
- **A spooled page repeats 222 bytes** that its signature carries. To leave them out would cost an RSA operation at each read.
- **One receipt for all logs.** A seat could state its marks in its heartbeat, which every node checks anyway. That would end the route for receipts: 37, and a third of the packets. But a post would wait for a checkpoint, as on [the second path](two-ways-to-acknowledge.md).
- **Netty and the JDK's TLS** take about 25 µs for a record that is written and one that is read, beside 15 in the kernel.
- Loading a bundle's logs ahead, so that their cache misses overlap, [saves about 3 µs](cost-of-an-item.md).
