# Many nodes on few cores

*Status: stands. Subject: speed.*

## The problem

Twenty nodes on six cores failed posts and turned stale at their first load ([V3](third-core-second-check.md)).
A loaded node seemed to take 0.2 to 0.3 core at any size of mesh. That was only its share of the machine: pages are signed as fast as they are stored, so a mesh takes what there is.

## The method

The machine was a nested virtual one, with a load average of 50 to 130 on 32 threads, and its speed changed by the minute. A signature took 90 µs to check.
So the variants ran **side by side in one mesh,** on the same six cores, with two to four nodes each. CPU is from each thread's `schedstat`, and each table is one run.
Rows compare within a table only. Figures are thousandths of a core, but for the start.

## The compilers

A start took 7 to 10 s of CPU here, and compiling was 42% of it. The optimising compiler then took a quarter of a node's CPU for two minutes, and the core's thread was hardly faster for it.

16 nodes, with 150 verdicts a second each in 20 posts:

| | CPU until ready, s | first 20 s of load | next 20 s | of that, the core's thread |
|---|--:|--:|--:|--:|
| as before | 7.2 | 441 | 448 | 208 |
| the quick compiler alone | 5.4 | 309 | 320 | 220 |
| optimise after 200,000 calls, not 5,000 | 6.4 | 388 | 367 | 250 |
| and gather no profile | 6.0 | 347 | 323 | 215 |

8 nodes, with 2,000 verdicts a second each, in seconds 60 to 80:

| | all | the core's thread |
|---|--:|--:|
| as before | 401 | 211 |
| after 200,000 calls, with no profile | 382 | 260 |
| with calls counted (**chosen**) | 357 | 236 |
| with branches counted too | 383 | 249 |

So the price is a core's thread that is a tenth slower in its second minute. Less inlining in the quick compiler saves a fifth of its time, and cost nothing that we could see.

What did not help:

- **The quick compiler alone** is as cheap in a small mesh, but it never uses the processor's AES and SHA instructions, and a large mesh needs those.
- **Method profiles in the class cache,** from a rehearsal of 80 posts a node: 261 and 264, against 268 and 244 without.
- **Compiling later at all,** after 1,000 calls and not 200: 349 against 291.
- **The serial collector:** 243 against 247, though in 15 MiB less.
- **Jars without their makers' signatures** save 0.4 s of a start of 6. They stay signed, as [before](node-start.md).

## The start

- The command line read all its commands to run one. In a profile that was 0.9 s, and is now 0.25.
- The class cache was made on the second core unless `REPMESH_CORE` said otherwise. The right one saves only 4% of a start.

## Turns

A turn of the core's thread starts with cold caches, and here took about half a millisecond however little it had to do. 16 nodes, with 2 posts a second each:

| least time between turns | 2 ms | 15 ms | 50 ms |
|---|--:|--:|--:|
| a node | 307 | 254 | 202 |

In the two slower variants a finished sync also waited for the beat. A fixed slow beat would cost an idle machine its latency for nothing.
So the beat is now 32 times a usual turn, up to 25 ms.

## Retired nodes

Two retired nodes dialled all others every 400 ms, and each dial was a whole handshake. The handshakes' own threads took 25 on average, over all 20 nodes.
A dial that is refused now backs off to 3.2 s. One that is not answered still goes every 400 ms.

## What the compilers' flags cost

They pay in the first minutes, and cost afterwards. Three hundred nodes on 32 machines were profiled before and after, one run each, with other changes between. Both runs were short of CPU.

| | seconds 30 to 60, before | after | 120 to 150, before | after |
|---|--:|--:|--:|--:|
| the compilers | 156 | 65 | 44 | 21 |
| the core's thread | 281 | 346 | 301 | 336 |
| the API's thread | 61 | 86 | 40 | 71 |

At 100 posts a second, a method that runs once a post is optimised only after half an hour. A threshold in between, such as 50,000, was not tried. Nor was a node measured after an hour.
AES and SHA are exempt, and are optimised early. That was by reasoning, and its gain is not measured.

## Overload

Ten nodes on six cores, in steps of 15 s, all drawing from 2 million prefixes. One run each.

| offered, a second | acknowledged before | with backpressure |
|--:|---|---|
| 20,000 | 19,900 | 19,800; 1% got a 429 while the code was cold |
| 60,000 | 50,000 | 47,500 |
| 200,000 | 42,800; a fifth got a 503, and all ten nodes turned stale | 31,300; blocks within 3.0 s |
| 500,000 | not run | 20,000; blocks within 4.9 s |

With backpressure no post got a 503 and no node turned stale, and all were ready 0.1 s after the load, against 6.9 s.
[The earlier rule](three-thousand-seats.md) waited until a node was seconds behind. This one also bounds the entries in flight by what was stored in the last second. The two were not run apart.

**The rate still falls.** The later steps have more blocks to certify and renew, and a refused post is parsed first, which took a fifth of the CPU in the last step.

**On faster cores the rule is not enough.** Ten nodes had ten cores of an idle VM, for steps of 12 s, three runs each in turn. Both commits took all of 90,000 a second, with blocks within 0.8 s. Offered 200,000:

| | `0aa3f8c7`, without backpressure | `73fd483b`, with it and much else |
|---|---|---|
| acknowledged a second | 124,700; 140,200; 147,000 | 71,000; 71,500; 63,800 |
| slowest block, s | 8.7; 9.0; 7.6 | 5.6; 3.7; 5.6 |
| nodes seen stale | 10; 10; 10 | 10; 0; 10 |
| ready after the load, s | 9.4; 10.1; 11.2 | 0.0; 0.0; 0.1 |

So the check of overload fails in every run: the rate falls over a fifth below its peak, and nodes mostly turn stale. No post got a 503.
Our guess, not checked: storing is quick there, the debt is in deciding 10,000 new blocks a second, and a watermark 5 s old shows that too late. The age of the oldest unreviewed alert may be the better signal.

## Two old failures in the simulator

`ShortOfCpuTest` charges 40 nodes for each message. Counting messages by kind showed both causes.

- **A mesh with a third of its CPU stayed stale,** and each node sent 64 pulls a second for seats that only seemed silent. A real node that is behind sends none.
  But the simulator never told a node of its backlog. With that alone the test passes. Our first try, fewer pulls during a backlog, changed nothing, which is how we saw it.
- **A mesh that started short of CPU was not fresh in 20 s,** even so. Each node asked all seats for the time four times a second, which is all that it could send and answer.
  A seat that is slow to answer is now asked every 1.5 s, and with that alone all are fresh within 9 s.

## The roofline of a hundred nodes

A node of 100 hears 15,000 verdicts and up to 250 pages a second, and takes about 100 posts. These are estimates, for warm code with a core's caches to itself:

| | a second | each, µs | thousandths of a core |
|---|--:|--:|--:|
| signatures | 250 | 50 | 13 |
| filing and tallying | 15,000 | 0.35 | 5 |
| TLS records and segments, in and out | 1,100 | 10 | 11 |
| posts | 100 | 50 | 5 |
| syncs | 15 | 300 | 5 |
| **in all** | | | **about 40** |

A node takes 300. The gap is in no one method: the profiles are flat. On the crowded machine a post took about 1.4 ms and a page 1.5 ms, in code that is mostly unoptimised and always out of the caches.
An idle node of 10 took 70 to 100 there in its second minute, with 100 wake-ups a second. So 0.08 core at 100 nodes, 0.01 when idle, and 300 nodes on 32 cores are all missed, and the last was not tried.
They need far fewer messages, or code that is compiled ahead of time and shared between the processes.

## A longer gap between pages gained nothing

`bench burst --nodes 100 --seed 11 --warmup 50 --seconds 30`, in turn, on a fresh 32-core EPYC VM. Every promise was kept in all six runs.

| | p99, s | mean node, cores | MB/s written |
|---|---|---|---|
| with the changes to flags, start, turns and overload | 4.7; 4.1; 4.0 | 0.27 to 0.32 | 3.0 |
| and a gap of four times the queueing, up to 650 ms (`840262da`) | 4.5; 3.9; 4.6 | 0.28 to 0.31 | 3.1 to 3.4 |

Acknowledgements took seconds, so the older rule for slow holders had presumably stretched the gap further already. It is taken out again.
The slowest runs used the least CPU, and the mesh wrote 300 MB/s to one disk. Certificates were saved four times a second, into the journal that receipts wait for. At 100 seats that is now every 2.5 s.
A node then wrote 0.6 MB/s, not 3.0. The p99 fell too, but that was on another VM and with other changes.

## Against the second core

The same command, in turn, on another fresh 32-core EPYC VM. The cores were full in every run, and the runs are too short for evidence to expire.

| | second, `33831a28` | third, `f0bbcd6c` |
|---|---|---|
| p99 to `block`, s | 2.9; 2.2; 2.3 | 4.1; 3.0; 2.7 |
| p99 to enforcement, s | the same | 3.7; 2.6; 2.2 |
| median acknowledgement, s | 1.0; 0.8; 0.8 | 1.4; 1.0; 0.9 |
| promises | one lift late or missing; kept; kept | kept in all |
| worst node, cores | 0.32 to 0.34 | 0.32 to 0.33 |
| worst node, MiB | 265 to 268 | 350 to 367 |
| worst node, Mbit/s in | 3.6 to 4.0 | 4.4 to 5.6 |
| CPU of the whole run, s | 3,929 to 4,166 | 3,394 to 3,497 |

**The third core is slower here,** by a quarter in the median.

## V3 is milder, and not gone

`rewritten-log` kept every promise on six cores in its one clean run, with the new flags and beat and with unsigned jars. Two later runs shared those cores with each other by our mistake, and are void.
In the suite on `e122a855`, `top-up-restarts` had 8 posts fail and all 20 nodes stale for up to 6 s, in the first 20 s of load. In `hostile` nodes were stale for up to 7 s.
