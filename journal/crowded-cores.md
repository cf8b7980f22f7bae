# Cold code on crowded cores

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
