# Votes first

*Status: partly replaced by [certificates-ahead](certificates-ahead.md). Subject: overload.*

Among 1,000 real nodes, [70% of the time to block was the tail](where-the-time-goes.md#after-c96d9cdc): nodes on slow machines were 4 to 10 s behind. A block needs only its claim and W votes, so we changed the order of a late node's work.

    ./repmesh bench rig --nodes 1000 --warmup 40 --seconds 50 --throttle-at 5 --throttle-for 40 --throttle-to 0.3

## What a starved node did

A node that wants 0.55 core and gets 0.3 heard a tenth of the items, not half. Of 270 mcore, 8 went to the relay.

| took the rest | mcore | why |
|---|--:|---|
| The compilers | 58 | Being late runs code that has never run |
| The poll | 42 | Each turn had a tick. The slice for frames went by the clock, which ran on while the process did not |
| Other frames | 26 | Links share the time equally, and the relays are a third of them |
| Shelving the spool | 14 | For six seconds it took as much as the core's thread |
| Retries of its own posts | 10 | Each walks every receipt |

## The design

A late node queues what its cell relays, unchecked, so its sockets drain. It then hears each author's newest heartbeat, and takes pages with the time that is left. The later it is, the more heartbeats are outdated and cost nothing.
A heartbeat without its page is what a lying relay could bring anyway. So no rule of freshness changed: the node vouches for no page that waits, and turns `partial`.

| not built | why |
|---|---|
| Hear every page, and put off only its verdicts | Filing, tallying and scoring are a quarter of the cost. And "heard" would no longer mean "in the evidence", on which lifts and watermarks rest |
| Skip pages sooner | If many nodes did, too few could endorse until they had refilled |
| One table of newest items for all relays | An unchecked forgery would take the place of an honest item |
| A lower priority for the shelving thread | It holds a lock that the core takes |

## Runs

One each, on a machine whose other load made the rig up to 1.3 s late. From the third row on, the node had `scripts/train`'s profiles, and was pinned to one core while throttled. Times are in seconds, for blocks due in the throttle.

| seats | build | cores | p50 | p99 | slowest lift |
|--:|---|--:|--:|--:|--:|
| 1,000, wanting 0.4 to 0.6 | before, untrained and profiled | 0.45 | 3.0 | 9.7 | 13.6 |
| | the same | 0.30 | 5.7 | 17.1 | 36.9 |
| | before | 0.30 | 5.0 | 9.8 | 17.1 |
| | the queue, and a slice of CPU time | 0.30 | 3.1 | 9.5 | 15.0 |
| | and paced shelving, and no other steps in a tick's turn: `8e3b0cac` | 0.30 | 1.0 | 3.1 | 3.8 |
| | and the strict order below: `b9d69010` | 0.30 | 1.0 | 4.5 | 4.5 |
| | the same | 0.25 | 4.1 | 11.2 | 14.2 |
| 3,000, `--rate 30`, `page_gap_ms=1500`, wanting 0.43 | `8e3b0cac`, profiled | 0.20 | 11.5 | 19.7 | 42.7 |
| | nearly `b9d69010` | 0.25 | 3.8 | 11.6 | 12.6 |

So among 1,000 a node keeps its promises on 0.30 core, which is 55% to 80% of what it took just before, and not on the 40% that was the aim. Among 3,000 neither share that was tried passed. The changes in a row were not measured apart, and **the rig shows no gain for `b9d69010` by itself.**
That commit answers a run of 2,000 real nodes, in which ticks took 105 of a late node's 468 mcore. It gives ticks an eighth of the time, scores twice a second, lists the logs for sweeps more seldom, and shelves every fourth minute while CPU is short. In a run of a few minutes, that also moves some shelving past the end.

**Among a few real processes it does not help.** In `burst --nodes 7`, one node was held by signals to 0.105 core, 40% of its usual. The p99 was 18 s. Its frames never waited, so it queued nothing, and its core's thread had only half of that CPU.
Counted from the 200, six blocks and a lift were late there at a node that the judge took for `fresh`, all in one second, when its lag was near the limit. When that was played again, [the judge had assumed it](bugs/short-of-cpu.md#a-node-that-is-slow-to-say-stale), and no answer was wrong. Among 12 the p99 was 20 s, with that count 0, on cores that the whole mesh filled. Neither was run on the earlier build.

## What failed

- **Pages waited over 1 s only while the node held a newer certificate.** That was to protect a mesh in which all are late. But a starved node among 3,000 read too little to get one, so it read pages and stayed late. Now the condition holds only if most seats report a delay.
- **No condition at all** failed `SlowNodeTest`, whose frames cost time and whose pages cost none. A node now keeps the plain order while nothing is being certified.
- **A slice of 100 ms for frames,** with those pages in it, made turns of 3 s, and 60 links closed.
- **Attaching a profiler** takes a starved node over a second, and tipped two runs.

## What is left

- **At 0.2 core among 3,000** the core's thread gets 110 mcore. Frames take 25, ticks 24, calls from the API 17, and sockets 12. That leaves time for 450 heartbeats a second, of 2,000.
- **The collector's walk of the old heap** takes a third of such a node's CPU for 4 s. It began the worst stretch of both runs at 0.25 core. A quota for one process overstates that: on a crowded host the walk competes with all nodes' threads.
- **A node that reads too few pages for 25 s turns `stale`,** though it shows blocks and lifts on time.
- **Posts take up to 9 s** at 0.25 core, by retries.
