# What it costs to hear everything

*Status: a measurement. Subject: speed.*

The third core rests on one assumption: a node can take all 450,000 verdicts a second of 3,000 reporters. A throw-away prototype
did so over TLS on 0.17 core before signatures, in 1.3 GB and 24 Mbit/s. The bar for the real code was 0.3 core. **It took 0.57.**
In the rig the whole node kept its promises at 300 seats. **At 1,000 and 3,000 it fell behind, and stayed behind.**

**The machine was busy throughout:** a 32-core AMD EPYC VM, with a load average of about 80 when we looked. A signature took 47 to 57 µs.
Every figure is from one run.

## The data path alone

The prototype's own load generator was put in front of the real `Network`, `Relay` decoding and `EvidenceStore`, with a node's JVM flags.
11 simulated minutes filled the store. Then 75 peers in a second process sent, and were sent, 10 bundles a second over loopback TLS for 150 s.
One weight changed every 5 s, and 500 quorums were asked for each second. No signature was checked, and heartbeats had no sections.
The harness was thrown away, since the rig below covers the same path.

| 30 s of | verdicts/s | cores | RSS, GiB | Mbit/s in, out |
|---|---|---|---|---|
| the burst, first half | 452,000 | 0.60 | 2.0 | 37, 35 |
| the burst, second half | 450,000 | 0.57 | 2.1 | 37, 35 |
| after it | 450,000 | 0.56 | 2.1 | 37, 36 |

| where, by async-profiler on a twin run | share | cores |
|---|---|---|
| filing | 34% | 0.20 |
| tallying in `step`. `Alerts.reviewWatch` alone is 15% | 22% | 0.12 |
| quorums asked for | 6% | 0.03 |
| decoding and SHA-256 | 11% | 0.06 |
| the rest of the core's thread: TLS, sockets, the event loop | 19% | 0.11 |
| collector and compilers | 5% | 0.03 |

We had guessed that `node.net` would be the problem. It is the store.

- **Control.** The prototype's stages, on the same cores some minutes later, took 307 ns a verdict where 175 is on record.
  If everything scales so, 0.57 is 0.33 on the prototype's machine. That is an estimate, and still twice the prototype.
- **The JVM's default inlining and trap limits** took 1.10 to 1.14 µs a verdict, against 1.23 to 1.40 with a node's flags, side by side.
  Both were starved and took only half to all of the load, so only the ratio says something.
- **Not tried:** the prototype keeps timers for 48,000 prefixes near the threshold. The store keeps an exact 1% watch on
  [over 200,000](packed-evidence.md). A watch that may end late would save up to 0.09.

## The rig

The second core's rig plays each answer by hand. For the third, the simulated seats [share one real core](details/lab.md#what-the-node-meets),
so votes, claims, offers and proofs follow the code as it changes. The price is that this one thread must keep up with the whole mesh.

One mistake: that core first ran without a tail. So every seat said that it had forgotten its receipts, and at 3,000 seats
the node sent 2,500 `ASK_MARK` a second and was still not writing after 40 s.

| seats, warm-up + timed s | the shared core late, p99 | time to `block`, p50 and p99 | cores | MiB | Mbit/s in, out | promises |
|---|---|---|---|---|---|---|
| 300, 30 + 30 | 0.1 s | 0.8 s, 1.7 s | 0.89 | 433 | 12, 16 | kept |
| 1,000, 60 + 30 | 0.1 s | 2.1 s, 3.8 s | 1.26 | 634 | 48, 20 | **broken:** 11 of 15 lifts late, by up to 63 s, and 70 entries not acknowledged. Stale at nearly every look |
| 3,000, 80 + 40 | its thread was saturated | not judged | about 1.2 | | | **collapsed:** stale about 10 s into the warm-up, and 60 s behind from a minute later on |
| 300, 20 + 30 † | 4 s | 3.8 s, 7.6 s | 0.86 | 430 | 27, 26 | 11 late lifts |
| 1,000, 30 + 40 † | 30 s | 17 s, 34 s | 0.90 | 583 | 19, 22 | late blocks and lifts, 15 false blocks |
| 1,000, 50 + 30 † | 20 s | 33 s, 47 s | 0.92 | 540 | 22, 24 | the same, 18 false, 13 missing, 152 entries not acknowledged |
| 1,000, 60 + 40 † | 9 s | 13 s, 34 s | 1.21 | 694 | 118, 22 | the same, 20 false, 7 missing, 189 not acknowledged |

† The rig itself fell behind, so these time nothing. Where we looked, its core's thread had spent two thirds of its time waiting for a CPU.
One more such run was stopped. The false and missing blocks that the reports name are all of prefixes that the trace lifts. They were not traced.

In the second and third rows the node's thread hardly waited for a CPU, and was busy nine tenths of the time. Both nodes were still stale
well after the load had ended. At 3,000 the node took 74,000 items in 76 s, of over 300,000. That run was stopped before it was judged, for lack of time, and its cores are from the profile.
The shared core was saturated there too, a third of it by `FoundLifts.against`, so the rig cannot time 3,000 seats until the core is cheaper.

All runs end long before the store is full, with the compilers still at work, and had a profiler attached for 12 to 15 s.
The rig's own JVM used G1 instead of ZGC in those with a warm-up of 50 s or more.

| share of the node's CPU, % | 300 | 1,000 | 3,000 |
|---|---|---|---|
| the core's thread | 68 | 72 | 69 |
| - handling frames | 34 | 37 | 21 |
| - - signatures | 12 | 19 | 5 |
| - ticks | 9 | 21 | 31 |
| - writing to links | 5 | 5 | 6 |
| collector | 10 | 14 | 20 |
| compilers | 13 | 8 | 5 |

Only the first column is of a healthy node. There tallies were 6%, checking offers 5%, credibility 5% and filing 4%.
Headers and sections were 4.8 Mbit/s, and entries 3.0.

## A slow node makes itself more work

This matters more than any cost above, and was [mended later](late-node.md). Rates are what the peers wrote, which is more than the node read.

- **It pulls what is already in its sockets,** and then from every partner. At 1,000 seats pulls brought 72 Mbit/s and offers 14, beside 18 of relay.
  Nine new items in ten were fetched. `PullQueue.prune` goes through each partner's whole queue in every tick: 7% there, and 23% in the run without a tail.
- **It asks for certificates of votes that it has yet to read:** four neighbours in a tick, each for all its tips. That was 11 Mbit/s,
  and 218 in the last row. Links are then closed for the memory that their frames take, 380 of them at 3,000 seats.
- **Ticks crowd out frames.** Votes, freshness, the refill and marks each go through all N seats in every tick, however late the node is.
- **Each lift that waits goes through every log in each tick** (`FoundLifts.against`), and the more wait the later the node is.
- **Marks are polled** 870 times a second at 1,000 seats, against 19 in the healthy run.
- **Heartbeats grow** when certificates are late: from 4.8 to 10.6 Mbit/s at 300 seats.

What first makes the node late was not isolated. It went stale about 10 s into the warm-up in each large run whose log we read, which suggests cold code.
There is little slack: a healthy node's `lag_ms` was 4,000, and it is stale at 9,500. A start also dials every seat for the time, and keeps those links alive.

Two small things were mended, and neither gain was measured apart. A lift that is already proven no longer goes through the logs.
And `Cells.witness`, which hashed a whole cell and so was quadratic for all logs, remembers its answers.

## Not run

A full store in the rig, any run on an idle machine or beside the second core, `crash-at-peak`, `--keep-warm` and `--relay-delay`.
A wipe, a restart, the throttle, a flood and withholding ran only at 50 seats, with the options of `RigIT`. The wiped node was fresh after 10.1 s,
and on saturated cores after 15.003, which fails the test.
