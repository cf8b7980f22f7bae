# A late mesh signs less often

*Status: stands. Subject: overload.*

## The problem

Every node pays for each page and heartbeat of every seat. A late author already stretched its pages to 2.25 s, but heartbeats filled the gaps, so the mesh signed as much as ever. Then timeouts added work. [Among 300 and 1,000 real nodes](full-size.md) that ended in a collapse.

## Method

The rig's peers are never late, and 3,000 real nodes cannot be starved at will. So 49 whole cores ran in the simulator, with the timers of 3,000 seats, each on a processor that charged for its work.
The charges were a node's at 3,000 seats, times 3,000/49: 45 µs for a page, 25 for a heartbeat, 13 for a signature, 5 for a message, and 4.5 ns for a byte, besides 100 µs a frame. Speeds differed by up to 15% each way.
Each seat posted four times a second and retried after a 503. Four attacks a second reached a quorum. **Load** is what the calm mesh costs, over what the median node has.

The harness was a patch, and is not kept. It charges nothing for verdicts, which no gap can save, so a real mesh gains less. One run each, one seed, and the times are the median and the worst of 40 blocks in a stretch of 10 s, after at least 20 s at that load.

## What multiplied

Messages that a node got each second, among 49:

| | calm | load 1.3 | load 2 |
|---|--:|--:|--:|
| pages, and heartbeats in all | 78, 78 | 33, 75 | 15, 57 |
| `ASK_RECEIPT` | 0 | 10 | 9 |
| `ASK_FINAL` | 0 | 7 | 15 |
| receipts for each page | 1.0 | 2.1 | 2.1 |
| checkpoints | 0.2 | 3.8 | 3 |
| relays replaced | 0 | 0.1 | 1.7 |
| items that were not needed | 2 | 18 | 16 |
| time to block everywhere, s | 1.2 | 6.4, and rising | no block while the load lasted |

Sweeps and claims fell, as they should.

## Each change

| | load 1.3 | load 2 | load 3 |
|---|---|---|---|
| Before | 6.4; 9.2 | none for 60 s | |
| A node stretches its own gap by its own lag, up to 1 s (`4c756a8a`) | | 25; 28, nobody fresh | |
| The same, up to 2.25 s | | 12; 15, most stale | |
| One gap for all, which over f seats ask for | 2.2; 2.8 | 3.5; 4.6, all fresh | none for 30 s |
| and timeouts that follow it | | | 23; 27 |
| and a retry that reuses its page's receipts | | | 11; 15, a third fresh |
| and fewer checkpoints, a gap of up to 4 s, and a quicker fade, together | 2.3; 4.7 | 3.5; 4.3 | 5.3; 8.1, all fresh |
| **As landed** (`98270df5`): by transit, and over 2.25 s only if most ask | 2.3; 4.4 | 3.8; 6.8 | 6.3; 9.1, 80% fresh |

At load 4 a draft of the last row was stale and took 11 to 15 s, and its queues did not grow.

**Why a node's own lag is not enough.** Only the slow nodes stretch, and they drown in the pages of the fast ones.

**The retry.** A post timed out a moment before its page was stored. Its retry then had the page stored again, by a question to every seat, which took as long again. Real nodes showed it as 370 entries sealed a second, of 150 posted.
To reuse the receipts for any retry failed `RetryTest.aRetryIsAcknowledgedOnThreeCopiesToo`, so it holds only for a page on which a post has timed out.

**The signal.** The age of W heartbeats while news waits did better in simulation, since it rises at once. But among 300 real nodes few frames waited: the thread waited for a CPU, and then read them all. And that age includes the gap itself, so with a site down it would feed on itself. Transit has neither fault.

| fade of the request | outcome |
|---|---|
| 4% a second | Smoothest, but half a minute back to the usual gap |
| Slow at first and then quick, over 10 s | A sawtooth: 16 nodes in `CongestionTest` were stale at each tooth |
| **0.1 s a second** | Between the two |

To limit the rise as well made load 3 worse, by 2 s.

**Cost.** After all nodes had stalled for 4 s at load 0.7, a quarter of the answers of the next 20 s were `stale`, where none were before. Blocks took 5.5 s in the first 10 s, against 3.1.

**The longest gap that f + 1 seats can set** began at 2.25 s. With a quarter of 16 seats too slow to vote and the rest in step, a watermark was four gaps old, and five after a wasted turn. At 2 s the mesh was still stale for a second in 80, so it is 1.5 s. The tables above were made with 2.25.

## Real nodes

    ./repmesh bench burst --nodes 22 --warmup 22 --seconds 45     # to 60

All shared four cores of a crowded machine, at 0.15 core a node. Their speed varied by a third from run to run. The rule was switched in one build, and the runs went in turn.

| gap asked for | p50; p99 to block, s | p99 of a post, s | missing, false blocks |
|---|---|---|---|
| none, and no reuse of receipts | 22.6; 41.2 and 26.8; 41.5 | 62 and 53 | 2, 20 and 6, 10 |
| **3 transits** | 5.2; 10.0 and 5.6; 9.5 and 5.5; 8.2 | 9.8, 7.2 and 6.2 | none |
| 2 transits | 2.5; 4.7 and 8.1; 13.0 | 3.0 and 16 | none, and 0, 1 |
| 3 times what the transit exceeds 125 ms | 6.7; 10.5 | 9.4 | none |

Two of the three chosen runs still had blocks over 10 s, 38 and 8, and all had stale spells. The runs cannot rank the last three rows.

One lift of the last row counted as late at a fresh node, even from the 200. The node had made it in 5 s, and its event was read 5.8 s later. Whether the API's thread or the driver held it is not known, but [the API could have](bugs/fresh-while-core-hangs.md).

## Among 1,000 real nodes the gap itself made the mesh stale

That run had the rule of `98270df5`. It did not collapse, but after each fault the gap went to 2.0 to 2.25 s, watermarks were 9.5 to 12 s old, and all nodes were stale on and off. Medians of the sampled nodes:

| | gap, s | items a second | cores | age of the watermark, s |
|---|--:|--:|--:|--:|
| calm | usual | 1,500 | 0.56 | 3.0 |
| calm, with a fifth asking | 1.0 | 1,000 to 1,330 | 0.50 to 0.54 | 5.0 to 5.6 |
| after a site's return | 1.4 to 2.2 | 500 to 630 | 0.66 to 0.73 | 6.8 to 10 |

So at that size pages are a small part of the work, and the simulation overrated the gap. It was also asked for too soon: a calm transit on a crowded host is 0.3 to 0.5 s, and one late tick sufficed.

Seats now report the delay, and the timeouts follow that. The gap leaves out the first 250 ms, and stops at 1.25 s, or 1.5 among 3,000, until most seats are 0.75 s late.

| | 16 seats that check 24 signatures a second: fresh, worst block, posts refused | 49 seats at load 2 |
|---|---|---|
| No congestion control | 9 to 25%, 13 to 16 s, 84 to 90% | |
| The lower gap | 53 to 94%, 6 to 12 s, 13 to 36% | 5.1; 7.3 and 6.9; 13.9 |
| **and a report that rises while news waits** | 100%, 1 to 2 s, 0 to 4% | 4.8; 6.9 and 5.3; 13.2 |

The first column has five or six seeds. At 18 signatures a second four of five seeds were always fresh, and one was stale nearly throughout, which [was a heartbeat beside every page](waiting-on-idle-cores.md#two-faults-of-the-control).
With the lower gap alone, 22 real nodes took 6.6; 10.4 s, in one run. **The last row has not run on a large mesh.**

## A node that rested fell behind

Among 500 real nodes, those of a host with much steal trailed by seconds on some links, with an idle thread. A node rests up to 80 ms between turns where cores are short. Once a turn had read 256 KiB, each further link got 8 KiB, and the node counted as behind. A large mesh brings that much during one rest.

    ./repmesh bench rig --nodes 1000 --rate 200 --traffic steady --warmup 20 --seconds 30 --pin 11

A busy loop shared the node's core, so it had 0.48 of it. One run each:

| | p50; p99 to block, s | Mbit/s that it read |
|---|---|--:|
| 256 KiB | 27; never. The rig itself fell 20 s behind too | 13 |
| and no rest after such a turn | 5.5; 8.5 | 25 |
| **1 MiB** | 3.7; 6.7 | 25 |

That this is what held the real nodes back is by reading: their host kept no metrics.
The first run also counted 96 blocks as missing at a node that had turned `fresh`. The rig takes its seats' verdicts for acknowledged though its own view, 20 s late, had not marked them. That explanation [was wrong](bugs/fresh-in-a-late-rig.md).

## Wrong guesses

- That the longest gap could be left to f + 1 seats. With f liars, one slow seat could then have made the mesh stale.
- That a fixed 2.25 s kept the mesh fresh. One passing test had shown only that it did with those turns.
- That pulls and sweeps were what multiplied. They already back off.
