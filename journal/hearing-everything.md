# What it costs to hear everything

The third core rests on one assumption: a node can take all 450,000 verdicts a second of 3,000 reporters. A throw-away prototype
did so over TLS on 0.17 core before signatures, in 1.3 GB and 24 Mbit/s. The bar for the real code was 0.3 core. **It took 0.57.**

**The machine was busy throughout:** a 32-core AMD EPYC VM with a load average of about 80. Every figure is from one run.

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

- **Control.** The prototype's stages, on the same cores ten minutes later, took 307 ns a verdict where 175 is on record.
  If everything scales so, 0.57 is 0.33 on the prototype's machine. That is an estimate, and still twice the prototype.
- **The JVM's default inlining and trap limits** took 1.10 to 1.14 µs a verdict, against 1.23 to 1.40 with a node's flags, side by side.
  Both were starved and took only half to all of the load, so only the ratio says something.
- **Not tried:** the prototype keeps timers for 48,000 prefixes near the threshold. The store keeps an exact 1% watch on
  [over 200,000](packed-evidence.md). A watch that may end late would save up to 0.09.

## The rig

The second core's rig plays each answer by hand. For the third, the simulated seats [share one real core](../docs/rig.md#with-the-third-core),
so votes, claims, offers and proofs follow the code as it changes. The price is that this one thread must keep up with the whole mesh.

One mistake: that core first ran without a tail. So every seat said that it had forgotten its receipts, and at 3,000 seats
the node sent 2,500 `ASK_MARK` a second and was still not writing after 40 s.

| seats, warm-up + timed s | the shared core late, p99 | time to `block`, p50 and p99 | cores | MiB | Mbit/s in, out | promises |
|---|---|---|---|---|---|---|
| 300, 30 + 30 | 0.1 s | 0.8 s, 1.7 s | 0.89 | 433 | 12, 16 | kept |
| 300, 20 + 30 † | 4 s | 3.8 s, 7.6 s | 0.86 | 430 | 27, 26 | 11 late lifts |
| 1,000, 30 + 40 † | 30 s | 17 s, 34 s | 0.90 | 583 | 19, 22 | late blocks and lifts, 15 false blocks |
| 1,000, 50 + 30 † | 20 s | 33 s, 47 s | 0.92 | 540 | 22, 24 | the same, 18 false and 13 missing, 152 entries not acknowledged |

† The rig itself fell behind, so these time nothing. Where we looked, its core's thread had spent two thirds of its time waiting for a CPU.
Each false or missing block that the report names is of a prefix whose clears came while the node was stale. They were not traced further.
All runs end long before the store is full, and with the compilers still at work.

At 300 seats the core's thread was 68% of the node, the compilers 13% and the collector 10%. Of the whole, signatures were 12%, tallies 6%,
checking offers 5%, credibility 5%, writing to links 5% and filing 4%. Headers and sections were 4.8 Mbit/s, and entries 3.0.

## A slow node makes itself more work

The starved runs showed this, and only the last two are mended.

- **It pulls what is already in its sockets,** and then from every partner. At 300 seats that was 9 Mbit/s beside 12 of relay.
  In an idle mesh of 3,000, in the run with the missing tail, it read 8 useless items for each new one,
  and `PullQueue.prune`, which goes through every partner's whole queue in each tick, was 23% of the node.
- **Heartbeats grow** when certificates are late: headers and sections went from 4.8 to 10.6 Mbit/s at 300 seats.
- **Each lift that waits goes through every log in each tick** (`FoundLifts.against`), which was 6 to 9% of the node at 1,000 seats.
- A lift that was already proven did so too. It no longer does. The gain was not measured apart.
- `Cells.witness` hashed a whole cell, so the witnesses of all logs were quadratic. They are now remembered. This was found by reading.

A start also dials every seat for the time. At 3,000 it was fresh after 8 s, with 2,999 links to keep alive.

## Not run

A full store in the rig, any run on a quiet machine or beside the second core, `crash-at-peak`, `--keep-warm` and `--relay-delay`.
A wipe, a restart, the throttle, a flood and withholding ran only at 50 seats, in `RigIT`. The wiped node was fresh after 10.1 s,
and on saturated cores after 15.003, which fails the test.
