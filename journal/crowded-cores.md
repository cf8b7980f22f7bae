# Cold code on crowded cores

*Status: stands. Subject: speed.*

## The problem

Twenty nodes on five cores failed posts and turned stale at their first load ([V3](third-core-third-check.md)), though each took only two posts a second.
We took that for the third core's chatter, since the second core had passed. So both ran the same small load: 20 nodes on five cores, two posts of ten verdicts a second each, and a block every second or two.

The machine was a shared virtual one, with a load average of 45 to 110 on 32 threads. As in [the last round](small-nodes.md), variants ran side by side in one mesh, four or five nodes each, and each table is one run.
Only this first table is from two meshes in turn. Figures are thousandths of a core for one node, from each thread's `schedstat`.

| | second core, `33831a28` | third, before |
|---|--:|--:|
| CPU until ready, s | 7.4 | 4.3 |
| seconds 20 to 30 of load | 244, all there was | 170 |
| frames sent a second, then | 216 | 174 |
| times that its threads were scheduled, a second | 415 | 437 |
| idle, afterwards | 196 | 73 |
| frames a second, idle | 181 | 127 |

**So the guess was wrong:** the third core was already the cheaper one. Of its 174 frames, 89 were sweeps and offers, 32 pages, 21 receipts, 22 relays and 7 about the time.
Signatures were 4% of its CPU and syncs 4%. The profile was flat, and everything in it was slow: a tick with nothing to do took over a millisecond.

## The compilers

The last round compiled later, to spare the compiler. But a method that runs twice a second then stays in the interpreter for two minutes, and afterwards gathers a profile for hours.
Compiling after 5,000 calls nearly doubled the core's thread (261 against 142), which showed which way to go.

| seconds 10 to 20 of load | a node | the core's thread |
|---|--:|--:|
| as before | 213 | 136 |
| the usual inlining, and calls not profiled | 192 | 114 |
| and compiled after 32 calls, not 256 | 164 | 95 |
| the quick compiler alone, with the usual inlining | 161 | 97 |
| and after 32 calls | 128 | 82 |

In another run the usual inlining alone took the core's thread from 115 to 99. The quick compiler alone cannot serve a large mesh, and the flags against profiles seemed to switch the class cache off, since the start took 1.2 s more.
The JVM has a tier that only counts calls, but no flag asks for it. It is used for methods that the class cache has seen compiled at that tier, though. So the rehearsal now runs at that tier and records it.
Of 9,200 methods, 6,600 then went there, and 1,600 still gathered a profile.

**Chosen:** 32 calls, the usual inlining, and that record. A start takes half a second more of CPU. The Debian package has no class cache, and so gets only the first two.

`SCHED_BATCH` halved the core's wake-ups, and saved nothing that we could see. Nor did the serial collector with a young heap that fits the cache.

## The beat

Four times the beat took a node from 154 to 122, and its core's thread from 92 to 61. But an idle machine would pay for that with latency, and gain nothing.
So a thread now rests for 32 times as long as it has lately waited for a CPU, up to 55 ms, besides its beat. The API's thread does that after a post, until the core has an answer. Its gain was not measured by itself.

| with the compilers and the beat | before | after |
|---|--:|--:|
| CPU until ready, s | 5.0 | 5.6 |
| first 10 s of load | 286 | 205 |
| next 10 s | 240 | 147 |
| idle | 108 | 71 |

Of the three runs that had failed, `hostile` then kept every promise on five cores that a build shared. `roster` and `top-up-restarts` did too, with the slower sweeps below. The slowest acknowledgement of all three took 2.9 s.
The cores were still 91 to 97% busy in the median.

## Taken out again

- **A sweep every 500 ms up to 144 seats** (`ac7aa43e`) saves a quarter of the frames at 20 seats, by arithmetic. But `RelayTest` and `SlowNodeTest` failed with it, as did one case of `UpgradedLogsTest`, and we loosened none. Its gain in CPU was not measured by itself.
- **Two changes to gossip's patience** (`6027ef82`). `CheckIT`, eight nodes on two cores with no class cache, still turned stale. We first had a node become `behind` only at 1.5 s, and it failed twice more.
  A trace then showed three or four ticks a second, so that a timeout of two round trips took 5 s. With missed ticks counted it passed once. But ending a sweep after 2 s of real time (`e85e9f44`) passed twice by itself, and the 1.5 s failed `SlowNodeTest`.
- **Cloning one digest,** to spare a reflective look-up for each hash (`3b7cded6`). All hashing was under 2% of the profile, and the core may hold no static object that can change.

## A hundred nodes

`bench burst --nodes 100 --seed 11 --warmup 50 --seconds 30`, three runs each in turn, on a fresh 32-core EPYC VM for each half of the table. The runs are too short for evidence to expire.

| | p99, s | worst node, cores | promises | CPU seconds waited for the host |
|---|---|---|---|---|
| second core, `33831a28` | 19.7; 2.6; 2.9 | 0.33 to 0.34 | 310 late blocks and 20 late lifts; a late lift; kept | 149; 37; 10 |
| third, with the slower sweeps | 2.4; 1.5; 1.5 | 0.26 to 0.28 | kept | 31; 7; 3 |
| second core | 60.4; 4.2; 35.4 | 0.28 to 0.31 | over 1,600 late blocks, and more, in two; a late lift in the other | 1,702; 186; 340 |
| third as it is, `92f80510` | 6.3; 4.9; 3.6 | 0.24 to 0.31 | kept | 287; 183; 116 |

The second VM's host was busy, and most during the second core's runs. In the one pair with like waits, the third core was the slower, 4.9 s against 4.2, and kept a promise that the second broke.
**The code as it is has not run on a quiet host,** so how much of the first half's gain left with the slower sweeps is not known. The third core takes about 90 MiB more.
In that half a node's 0.25 core was 0.15 for the core's thread, 0.035 for the API's, 0.02 for the compilers and 0.01 each for the collector and for signatures checked ahead.

## Overload

Ten nodes were offered 20,000 to 200,000 verdicts a second, in steps of 30 s, from 2 million prefixes. Three verdicts make a block there, so each step has more blocks to find and renew for each verdict than the last.
We had blamed the parsing of refused posts. Once a prefix was read without patterns, the whole API was 5% of the profile. Reviewing decisions was 27%: each review took a block out of two trees of 300,000 and put it back.

A block now lies in a hash table, and enters the trees once. A node also refuses heavy posting as soon as a block has waited 2 s for its certificate. On six crowded cores, with a profiler attached, one run each:

| offered, a second | 40,000 | 60,000 | 90,000 | 200,000 | blocks at the end | nodes seen stale |
|---|--:|--:|--:|--:|--:|--:|
| acknowledged before | 34,200 | 22,800 | 16,600 | 12,200 | 349,000 | 10 |
| with both changes, and the slower sweeps | 36,500 | 30,100 | 18,800 | 13,000 | 428,000 | 2 |

Reviewing was then 17%, and the collector 25%. The rest is waiting for memory in a dozen tables that are keyed by the same prefix. One packed row for each prefix would end most of both, and was not built.

The gate also opened fully whenever the lag ended, and the next debt was large before it showed. So a node now resumes at 70% of its rate, and adds a tenth a second.
In a model with five times the capacity on offer and a signal that is 2 s late (`BackpressureTest`), the debt then stays under 3.5 s, and no capacity is lost.

Ten nodes then had ten cores of an idle EPYC VM, which they shared with their clients. Three runs each, in turn. The later commit has that rule, a 429 that is repeated without parsing, and others' changes too.

| | before, `0b1f4a9d` | after, `25ea3e2c` |
|---|---|---|
| acknowledged of 60,000 a second | 59,100; 59,700; 59,300 | 58,400; 59,300; 59,100 |
| of 90,000 | 52,600; 52,000; 50,100 | 50,000; 49,300; 49,100 |
| of 200,000 | 45,300; 41,200; 40,900 | 40,300; 40,100; 43,800 |
| in that step: median block, s | 2.7; 3.2; 2.5 | 2.0; 1.9; 1.8 |
| slowest block, s | 4.8; 4.8; 5.5 | 4.7; 3.6; 7.3 |
| nodes seen stale | 1; 7; 0 | 0; 0; 10 |
| posts that got a 503 | 1; 1; 0 | 0; 1; 0 |

Every run ended with about 1.1 million blocks, the same at all nodes, in 1.8 to 1.9 GiB, and all nodes were ready within 0.1 s of the load's end.
**The check of overload still fails in every run,** since the rate falls by over a fifth. The rule takes a third off the median block and costs about 3% of the rate. It does not end the staleness.
Our guess, not checked: all nodes double their tables together as they pass 2^20 blocks, and stall. The only run of the three that passed that number well before its end is the stale one.

## The other interfaces

Five nodes on six cores of the crowded machine, with a client in Python. Milliseconds, as the range of two to five tries, or one.

| | 3,000 blocks | 403,000 blocks |
|---|--:|--:|
| a post of 1; of 5,000, on a new mesh | 71 to 139; 106 to 252 | |
| `/v1/blocks` | 26 to 66 | 1,680 to 1,900, for 46 MB |
| `/v1/blocks/newest` | 17 to 42 | 600 to 840 |
| events, from the present state | 10 to 15 | 1,150 to 1,390 |
| 1,000 new blocks, from the post to 1 reader; to 100 | 844; 1,095 | |
| `/v1/why` | 94 to 120 | 75 to 139 |
| a log's first 1,000 entries; 100,000 | 8 to 24 | 7 to 18; 230 to 238 |
| a prefix, the status, the metrics, the console's page | 2 to 63 | 1 to 15 |
| `repmesh status` | 1,900 to 2,500 | 1,900 to 2,000 |
| one node killed, from `cluster start` until fresh, with a profiler | | 11,000 |
| all five | | 18,200 |

The restarts miss their aims of 3 s and 10 s. Of a start's CPU, half is filling those same tables again, and over a quarter is compiling. A bouncer's first pull and the sensor's formats were not timed again.

A command's start was the worst, since every use pays it. The package's runtime had no class archive, the optimising compiler worked for nothing, and the HTTP client's thread was left for the JVM's exit to wait for.
With all three mended, the packaged `status` took 2.8 to 3.5 s against 4.8 to 8.7, in turn on seven badly overloaded cores. The quick compiler alone saved a tenth. The other two were not measured apart on steady cores.
