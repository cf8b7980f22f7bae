# The fixed cost of a node

*Status: stands. Subject: speed.*

## The problem

A node takes about 0.23 core among 12, 30 or 100, so 100 nodes fill 32 cores. We looked at what lies outside the protocol: the API, the links, the beat and the JVM.

## The method

Twelve nodes ran `bench steady` or `bench burst` on four cores of a busy EPYC machine, with four variants side by side, three nodes each. Each table is one run.
Figures are thousandths of a core, from each thread's `schedstat`. Seats post at different rates, so each is scaled by the same seat in a run with no variants. Equal variants differ by about 3%.

By `perf`, a node was 57% core's thread, 17% API, 8% compilers and 10% disk threads. Netty and TLS on the links were 6% of the node, and reading CPU times 0.1%.
The profile is flat: but for signatures, no method has over 1%. The optimising compiler's code is only a quarter faster than the quick one's, so we take most of the cost to be cold caches.

## The API

| | the API's thread, seconds 30 to 70 | 100 to 125 |
|---|--:|--:|
| before | 34.4 | 34.9 |
| a pipelining client's posts gather for 25 ms (**kept**) | 29.8 | 30.4 |
| and paths in a table (**kept**), and epoll (**taken out**) | 27.1 | 27.5 |

Gathering delays such a post by up to 25 ms, and more on crowded cores. It gains nothing for a client that waits for each answer, or uses a connection for each post.

Epoll (`ec4ebe7c`) left in `97ea54df`. Once a client has ended its input, Netty's epoll transport reads the socket to its end whatever the throttle says, and it never asks our limit on reads.
No test showed that; reading the library did. The table and epoll were not measured apart.

## The compilers

| seconds 155 to 205 | core | API | compilers | all | all, in the first 30 s |
|---|--:|--:|--:|--:|--:|
| before: optimise after 165,000 calls, with only calls counted | 131 | 35 | 15 | 224 | 210 |
| the JVM's usual thresholds | 108 | 27 | 34 | 215 | 279 |
| and a profile of types | 106 | 25 | 33 | 209 | 285 |
| and of branches, with the usual traps | 100 | 22 | 37 | 202 | 283 |

The last row is the best for a node that runs for hours. But it takes 10 s more of compiling in the first two minutes.
Fourteen new nodes on four cores then blocked in 4.9 s at the p99, against 2.2 s. A low priority for the compiler might cure that, but the package's sandbox forbids it, and it does not reach across processes that have scheduling groups of their own.

So the full profile is kept with late thresholds:

| seconds 140 to 175 | core | API | compilers | all | all, in the first 30 s |
|---|--:|--:|--:|--:|--:|
| before | 147 | 27 | 15 | 246 | 231 |
| full profile, after 80,000 calls (**kept**) | 135 | 24 | 27 | 239 | 231 |
| after 31,000 | 130 | 23 | 29 | 234 | 255 |
| after 73,000, of which 40,000 gather the profile | 140 | 25 | 24 | 241 | 237 |

In a small mesh's first three minutes that is no clear gain, since the compiler takes what the code saves. The fourteen new nodes blocked in 1.7 s with it and 2.0 s without, one run each.

| `bench rig --nodes 500`, seconds 130 to 185 | core | optimising compiler | all |
|---|--:|--:|--:|
| before | 359 | 25 | 527 |
| **kept** | 308 | 24 | 480 |
| and the usual inlining | 301 | 44 | 487 |

These three rigs shared four cores, fell over 3 s behind, and broke promises. So they compare CPU and nothing else.
The traps had been off so that an overload throws no code away. The small bursts showed no harm from them, and an overload was not tried.

## What gained nothing

| | result |
|---|---|
| The quick compiler alone | 218 against 221 |
| The serial collector | 213 against 211, in 35 MiB less |
| Netty with `Unsafe`; with unpooled buffers | 216 and 220, against 211 |
| A young heap of 96 MiB, not 40 | the collector 4.9 against 5.7, for 64 MiB |
| Keeping the quick compiler from inlining a lambda's allocation, which it leaves to a native call | that allocation 3.0 against 4.8. Too little for a file of directives |

## The beat

| the core's thread | |
|---|--:|
| a beat of 25 ms at most (**kept**) | 133 |
| 12 ms | 139 |
| 25 ms, but the core's alarm ends the second half of a rest | 142 |
| 50 ms | 118 |

Those nodes took only 25 to 37 turns a second, since the rest for waiting on a CPU was 12 to 46 ms, so it and not the beat sets the pace on crowded cores.
Whole meshes with the shorter rests, in turn, were slower, but the machine's load changed too much between them to judge. A hundred nodes are short of CPU and not of turns, so nothing was changed.
An urgent frame cannot end a rest unless every frame wakes the thread, since its kind is encrypted.

## Left

- The API's aim among 3,000, and that of the links, were not measured. Fewer records must come from the protocol.
- Posts could gather until just before their page is signed, at no cost in time to block. The node's own `local` decisions would wait too.
- A node that could choose its thresholds by the CPU that is free would get the quarter. The JVM cannot change them as it runs.
