# Measuring one node at 3,000, and what that found

*Status: stands. Subject: testing.*

Results are in [docs/rig.md](../docs/benchmark.md#the-rig). All figures here are from the rig.

## The problem

3,000 real nodes need over a thousand cores, so they cannot be run after each change. But a node's
cost depends only on what reaches it, and that can be made by one process.

## How the peers are made

| option | why not, or what it costs |
|---|---|
| a real core for each seat | each would count 450,000 verdicts a second: the whole mesh again. Not built |
| replay a recording | pages carry stamps and answer the node's own drafts, and the policy depends on the pool. Not built |
| **real senders, one shared pool, and answers written by hand** | 3 cores at the target. Every seat has the same view, and none is ever slow |

The core's own classes do the telling, the pooling, the bundling, the encoding and TLS. The node is
loaded, metered and judged by the code that serves the other benchmarks.

The shared pool is one thread that does a real node's work, so the rig can go little faster than the
node. That is its limit, and why it reports its own lateness.

One pool draws one turn in the lottery for calling a block, mostly a late one, so the real node would
have won half of all lotteries. The rig's pool draws the earliest of as many turns as there are seats.

## What went wrong in the rig

- **It paused.** With ZGC the heap grew for 30 s without a collection, and on a virtual machine the
  first touch of a page is slow: the wire thread was 108 ms late at p99, with 37% of its samples in
  one small allocation. Collecting every 3 s made it 35 ms, and the node's p99 fell from 995 to 824 ms
  (one run each; the second also had other inlining flags, and a faster pool). So the rig's lateness
  does count against the node.
- **It counted verdicts that waited inside a dead seat** as due. Two blocks looked 15 s late.
- **It sealed a log's pages out of order** when its wire thread was 200 ms late: Netty runs a timer
  from another thread at once if it is due, ahead of those it holds. The node rightly refused the
  log for good. A wiped node then never became fresh, and a block looked late. I first suspected the
  node's catch-up and its pool. The library now refuses such a page, which fails the run.
- **Judging was slower than the run.** The trace is now generated, and the reference worked out, on
  several cores.

## What it found in the node

`./repmesh bench rig --nodes 3000 --seconds 60 --warmup 30`, so all in the burst; an 8-core AMD EPYC VM.

| | cores | resident MiB |
|---|---|---|
| with cold evidence on disk, and evidence read once for many confirmers; under a flight recording | 1.03 | 919 |
| `668adf4`, the last three changes below | 0.79 | 429 |
| `68b588e` and later: abridged headers, fewer needless pulls | 0.63 | 412 to 430 |

1. **Each confirmation read its prefix's evidence anew.** The trace has about 7,400 a second, and
   credibility was sized for 1,000. It took 17% of the core thread and was always over its budget.
   A reading now serves for up to 0.5 s in a large mesh, and a crowded prefix rests between hearings.
   It was 10% after that.
2. **The serial collector never cleared the old heap before it reached `-Xmx`.** 212 MiB were live and
   919 resident, and any node would have drifted there. A lower maximum would end a node that needs
   more, so `HeapTrim` collects whenever the old heap has grown by 40 MiB. That is a pause of 0.08 to
   0.15 s about once a minute, and every 15 to 30 s in the burst. [G1 came later](pauses.md).
3. **Too much was promoted.** The young heap went from 16 to 40 MiB, and the list of a prefix's
   confirmers is no longer copied for each of them (copies of `long[]` were 63% of all allocation).
4. **The API's thread was woken for every `watch` event**, though no client wanted them: 3% of the core
   thread, and as much again on its own.

What remained of the core thread, before the last three: the pool 43%, signatures 21%, credibility
10%, TLS and sockets 8%. The disk's threads took 0.04 core, so the store was left alone.

The rest between hearings costs a little: one caught liar now loses 90% in 1.2 s, where it was 0.85
(`./repmesh arena --nodes 3000 --study caught --seeds 5`, simulated).

Short runs hid the worst of it. From ten minutes on, when evidence expires, the node's cost rose from
0.58 core to a whole one. In 7 of 14 stack samples the core thread was reading dossiers back from the
disk. Lifts were then late while blocks were not; my guess, not checked, is that they wait among the
reviews that are due, which blocks bypass.

## Tried, and no gain shown

- Huge pages (`-XX:+UseTransparentHugePages`), on six VMs at once: 0.60, 0.70 and 0.78 cores with;
  0.63, 0.79 and a collapse without. Like VMs differ by more than the flag does.
- The JVM's default inlining limits: 0.636 cores against 0.635.

## Holding the node to a twentieth of a core

`--throttle-at` stops the node with signals once it has used its share of each 100 ms, by the kernel's clock of
its CPU time. A cgroup's quota does the same but needs root. The node got 0.051 to 0.053 core when 0.05 was asked.

    ./repmesh bench rig --nodes 1000 --seconds 50 --warmup 30 --throttle-at 8 --throttle-for 40

One run each, on a machine that was heavily loaded by other work, so only large differences mean anything.
**No row keeps promise 2.**

| | a turn every | new links | blocks, p50 and worst |
|---|---|---|---|
| `b1cc321`, throttled for 45 s | 2 to 10 s | | 26 s, 46 s |
| with late logs shed together, and nothing optional while ticks are late; two runs | 3 to 8 s | 250 | 10 and 11 s, 21 and 27 s |
| and echoes and the lane read first, and two dials to a turn while turns are late | 2 to 3 s | 55 | 9 s, 25 s |
| and the lane asked even while echoes are over 6 s old (an experiment) | 2 to 3 s | 30 | 7 s, 19 s |
| and a fixed slice of 5 ms for prompt frames (an experiment) | 1.5 s | 55 | 4.5 s, 19 s |

In a node under a minute old the core's thread got only 0.02 core: the compilers took 0.014, the collector 0.007 and the
API 0.005. The lane itself was 4% of the samples, and handshakes nearly a quarter. The third row made turns quicker,
but not blocks, most likely because the lane stops whenever two slow turns make the node seem out of touch. In the
last row the lane stalled after 25 s. My guess, not checked, is that prompt frames piled up until their sockets went unread.

## Judging

Judging 232 s at 3,000 seats took 340 s of CPU, and 200 once events waited packed, in larger batches, and were sorted by
counting (the second figure under Shenandoah, which alone gained nothing). One thread still reads every event, so a run of
900 s takes some minutes to judge. Shenandoah made the running rig no prompter than ZGC, which stays.
