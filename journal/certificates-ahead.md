# A late node goes by certificates

*Status: stands. Subject: overload.*

Among 500 real nodes, one slow machine was last for 82% of the blocks. Its nodes heard a claim after 2.0 s, and had its certificate after 4.7 s, or 9.6 s at the p99. A certificate proves itself and covers all before it, so a node should not have to keep up in order to block and lift.

    ./repmesh bench rig --nodes 1000 --warmup 30 --seconds 35 --throttle-at 5 --throttle-for 25 --throttle-to 0.25 --pin 5 --seed 303

## Why it was late

- It asked for a certificate only once it had read a neighbour's newer vote, and that vote was in its queue.
- [Hearing each seat's newest heartbeat](votes-first.md) seldom completes a certificate. A round of them takes a starved node seconds, so they name different claims.
- A `stale` node lifted nothing until it had swept with most seats.

## The design

[The rule](../docs/protocol/overload.md#a-late-node) is short: a node that trails the mesh asks a private partner twice a second. Most of the work was in what kept the answer from being used.
Among 1,000 a certificate is 250 to 420 kB, and takes 15 to 25 ms to check. A starved node's turn took a second, and **each step that waited for a turn cost that second.**

Each row is one run on 0.25 core of a cgroup's quota, on seed 101, with no trained profiles. Times are seconds, for what came due in the throttle. From the third row on, two rigs shared six cores.

| each row adds | blocks, p50; p99 | lifts, p99 | what its trace showed |
|---|---|--:|---|
| `514f5c06` | 13.1; 19.8 | 27.1 | |
| It asks without a vote, and lifts while `stale` | 8.2; 16.3 | 19.7 | A turn read 128 kB of a link, so an answer took 3 to 7 turns. The ancestors then came in batches of 8 kB |
| An urgent frame is read to its end, turns are short, and ticks up to 2 s apart | 3.0; 5.9 | 6.2 | The ancestors took two more round trips |
| The claims come with the certificate | 1.7; 3.4 | 4.1 | |

That was `3de01c2a`, which then **failed on a new seed,** with 14.1 and 21.7 s. By then it asked only its six drawn partners, whose links also bring offers and pulled pages. Once a turn had read its share, it took 4 kB from such a link, and the answer waited behind them.
`d486afbd` reads the asked link ahead, and the others less. On that seed and 0.15 core the p99 was then 5.0 s.

## Lifts

Liars could show a node that is cut off a lift, and keep back the block that followed. So [it lifts](../docs/protocol/findings.md#blocks) only with the assurance that a fresh node has: it lacks no block of that prefix that was due 10 s ago.

| a stale node lifts | |
|---|---|
| on any certified clear | Liars replay an old one |
| if its newest certificate is recent | A liar's claim can be recent, and leave the later block out of its parents. `StaleLiftsTest` plays that |
| if the clears' time is recent. **Chosen** | No later quorum can have been due for longer. But that time is the oldest clear's, so slow clears need more |
| if it holds what f + 1 seats named with recent watermarks. **Chosen too** | A certificate's own heartbeats carry those. In a congested mesh they can be too old, which is why both stand |

The second at first took the last watermarks of a mesh that had just been cut, which failed `LateLiftsTest`. Now they must be from after the node was back in touch.

## Runs

Seeds that nothing was tuned to, with trained profiles, one rig at a time. Other work loaded the machine, heavily so from seed 302 on. "Before" is `ec91d2d9`, and "after" is `aa64ff1d`, with a few other commits between.

| share | seed | before: blocks p50; p99; lifts p99 | after | posts' p99, before; after |
|---|--:|---|---|---|
| 0.25, pinned | 301 | spoiled | 1.5; 3.3; 2.7 | ; 3.3 |
| | 302 | | spoiled | |
| | 303 | 3.8; 14.0; 16.5 | 1.6; 3.3; 3.7 | 8.4; 4.4 |
| | 305 | 3.7; 9.9; 14.6 | 1.6; 4.0; 3.7 | 5.0; 3.2 |
| 0.25, by signals without `--pin` | 306 | | 1.3; 2.2; 2.6 | ; 2.7 |
| 0.25, a cgroup's quota | 304 | | 1.5; 3.0; 3.2 | ; 5.6 |
| 0.1, pinned | 301 | | **10.5; 21.4; 24.4** | ; 27.6 |
| | 301, untrained and profiled | | 4.4; 7.8; 8.7 | ; 26.0 |
| | 304 | | 3.0; 6.5; 6.5 | ; 26.3 |

In the spoiled runs the rig itself was 3 and 8 s late, and the p99 was 16 and 20 s. None of these runs after the change had a false or missing block. They kept every promise, but for the spoiled one and the one in bold. One false block each came in the spoiled run before it, and in a spoiled run of a prototype. Neither was traced.
**The aim of 3 s on 0.25 core was met in one run of five, and missed by up to 1 s in the others. That of 10 s on 0.1 core was met in two runs of three.**

In the simulator, a node among 16 with 30% of the CPU that it needs has its blocks and lifts within 3 s. Before, it was over 20 s late, and began ten blocks after their lifts. With all nodes at 60% or 30%, the times were as before.

## The throttle

Unpinned, the signals had left the core's thread a fifth to a third of the share. The rig now pins its node while they throttle it, and that thread then had 149 of 255 thousandths. The cgroup's quota was set by hand, with `cpu.cfs_quota_us` on a group of that one process.

| thousandths of a core, of 250 | core | compilers | API | collector | disk |
|---|--:|--:|--:|--:|--:|
| pinned, with signals | 136 to 139 | 41 to 42 | 20 to 22 | 16 to 25 | 10 to 14 |
| a quota, on six cores | 152 | 35 | 19 | 19 | 9 |

So the two agree, and a quota does not starve the core's thread: it gets 55% to 60%. On 0.1 core it gets 40 to 55.

## What it costs

- **The late node** pays about 25 thousandths of a core, and 3.5 Mbit/s. Its partners together send as much. Neither grows with its backlog.
- **Posts** wait longer at a node that is starved badly: 26 s on 0.1 or 0.15 core. That was not measured before the change.
- **Restarts** may pay too. In a simulation at the prices of 1,000 seats, with five restarted nodes short of CPU, certificates and pulled pages were a third of the mesh's bytes. There is no figure from before.
- **A silent liar** among the partners costs one question, which is half a second, or up to 2 s.

## What failed

- **To ask from 1 s of lag.** A node that skips ahead stayed 2 s behind, so certificates took most of what it had to spare, and it was not whole in 20 s. Now it asks from 1.5 s, and skips until it is under 1 s behind. Among 500 real nodes the slowest then had their certificates 1.3 to 1.7 s after the median node, so a lower bar could still gain some of that.
- **To ask over links with nothing unread.** A liar need only be silent to get every question. That was rejected by reading.
- **To delete the queue of unread items,** and 170 lines with it. Blocks did not need it: the p99 was 3.4 s with and without on 0.25 core, and 5.0 against 6.6 s on 0.15. But a node with two thirds of its CPU then turned `stale` in `OvertakenNodeTest`. If it skipped from 5 s instead, it was not whole in time. That code was not kept.

## What is left

- **The first seconds.** A node learns at a tick that it trails, and until then its turns are long. In the traces, the slowest blocks were those of the throttle's first 5 s.
- **On 0.1 core a turn takes 2 to 3 s,** so each has a tick, and ticks take a quarter of the thread. In the run in bold, the node had to dial all its links again. Probably one turn outlasted the 5 s for which peers await a keep-alive. The judge there counted 23 late blocks at a `fresh` node, which fits [its known fault](bugs/short-of-cpu.md#a-node-that-is-slow-to-say-stale), but was not checked.
- **It is whole little sooner:** 9 to 13 s after 25 s on 0.25 core, where it was 13 to 16.
- **Not run:** 3,000 seats, and a trailing node beside nodes of the earlier release. Those skip the question's new field, so the ancestors would take more round trips.
