# Making one node keep up with 3,000 seats

*Status: stands. Subject: speed.*

## The problem

Even [without making itself more work](late-node.md), a node among 3,000 read about half of what came. Its thread would have needed about 1.5 cores,
by our estimate from the profiles, and the rig's shared core was saturated too. No item of the profile was over a fifth.

## Method

`bench rig --nodes 3000` on 8 cores of a shared 32-core AMD EPYC VM, whose load average was 20 to 125. A signature took 45 to 65 µs there, where 28 is on record.
Shares are from async-profiler, over 20 s, in cores **of the core's thread**. Changes went in by batches, one run each, so a row shows its own frames
before and after, and not a trial by itself. The earlier nodes were saturated and did only half to nine tenths of the work, so "before" is too low.

## What each change gained

| change | before | after |
|---|---|---|
| A frame's later signatures are checked on another thread, and bundles that come together share one run | 0.21, by arithmetic | 0.05 |
| Pages are filed on another thread, through `Worker` | 0.15 | 0.01 |
| Claims that others vouch for are looked for only while over f seats vouch for any that is lacking | 0.027 | under 0.008 |
| `/v1/reporters` worked out the shared debt once for each seat | 0.018 | under 0.008 |
| The page cache has arrays, and does not read a page to expire it | 0.022 | 0.008 |
| Only chains of N verdicts are compacted, with an array for the seats | 0.033 | 0.017 |
| A quorum's time sorts only the chunk in which it lies, and chunks are loaded ahead (tallies for alerts) | 0.062 | 0.016 |
| The journal of pages says at once that it has none of a log | 0.018 | under 0.008 |
| Offers are checked against a packed index, and made from a flat feed | 0.084 | 0.022 |
| Freshness reads the same index | 0.025 | under 0.008 |
| A small cache before the tree of confirmations | 0.023 | under 0.008 |
| An opinion that cannot improve is not visited, and the queue of confirmations has arrays (in the shared core) | 0.27 | 0.16 |
| The rig uses G1, and keeps its planned events encoded (its pauses under G1) | 130 to 1,230 ms | 55 to 175 ms |

The first two move work and save none. The other threads take 0.21 and 0.17.

**No gain that we could see:** sharing equal votes, which itself costs 0.015; reading a prefix as one word (0.025 to 0.022);
a young heap of up to 160 MiB, promotion at once, and fewer mixed collections. Pauses were a tenth of the time before and after.
Three collector threads about halved them in one run. That was left out, since nodes that share a machine were not measured with it.
Turns of 25 ms instead of 12 were not measured apart.

## Wrong guesses

- **That the machine's load was the cause.** At a load of 19, each item cost what it did at 65. The core waits for memory: four dependent misses for each offered item, and for each seat in each tick.
- **That the compiler's flags were.** `EvidenceBenchmark`, side by side, took 746 ns a verdict with a node's flags, 706 with the default trap limits,
  and 854 with the default inlining and a profiler.
- **That only finds give an opinion weight,** so that others need no counting. Goodwill has weight too. `RestartTest` caught it.

## Runs

**No run of 3,000 seats has been judged, and both long ones failed.** Times are from the start of the load, of which 100 s are warm-up.

| seats, seconds | with | outcome | cores |
|---|---|---|---|
| 1,000, 30 + 30 | none of this | p99 15.8 s, 1,250 late blocks | 1.30 |
| 1,000, 30 + 30 | reading first, signatures ahead, fewer polls of marks, the rig on G1, `-Xmn256m`, default tiers | every promise kept: p99 2.1 s, and 1.3 s to enforcement | 1.03 |
| 3,000, 100 + 720 | the table above | fresh for 13 minutes, through the burst. Then it collapsed. Stopped unjudged | 1.4 to 1.6 |
| 3,000, 100 + 720 | also rarer renewals (`d43be3e7`), two threads for signatures, and the backpressure below | fresh, with a lag of 1.8 to 2.8 s at each look, for 700 s. Stale at 720, and for good. Our time limit ended the judging | not read |
| 3,000, 100 + 90 | the second core, `33831a28` | stale for good about 90 s in. Two builds shared its cores, and it was stopped unjudged | not read |

While fresh, the node was still behind in a sixth to a third of its ticks. In the second long run the machine's load average was 120 to 150 at the collapse, and higher after it.

**The collapse is not traced.** Both runs first faltered about 710 s in, as the first verdicts expire. We took renewals for the cause, since their tallies were most of what had grown,
but making them rarer did not move it. What is known:

- At the end of the first run the shared core was saturated too: 0.09 in making claims, 0.06 in endorsing and 0.10 in counting votes.
- Three of six stack samples after the second were in `ClaimRef.isWithin`, which is slow only for masks of many runs. That suggests claims that are endorsed in part, as of quorums about to expire.
- Each vote is then held against the history again in every tick. Votes share their objects now, so the answer could be remembered.
- The node did not turn fresh again in the minutes after the load.

## Backpressure, built and left out

`d104827c` holds a node's clients to 750 entries a second, after a burst of 10,000, while it is behind or the mesh's watermark is over 5 s old.
It never ran on an overloaded mesh of real processes, so the next commit takes it out. In its test of 7 seats it refuses at a backlog of 10 s, and did not yet at 2 s.

## The quota still does not fit the heap

599 liars at 750 entries a second have 390 million in evidence at once. As one-off prefixes those are 50 GB as stored, and 4.7 GB as bare /64s with a reporter and a stamp.
To fit, a seat could name about 16 new prefixes a second, and honest seats name 150 to 600. So no smaller number and no tighter layout will do.
One way is a certified finding that takes a flooder's weight before any node drops its verdicts. It is not built.

## The second core, with these changes

The young heap's flags and the longer turns of the network apply to it too. `bench burst --nodes 40 --warmup 20 --seconds 30 --seed 12` ran three times each, in turn, on a fresh 32-core VM.
Its p99 was 270 to 353 ms at `e73793a5` and 164 to 215 ms at `7523e370`, on 0.54 to 0.55 and 0.56 to 0.59 core. Every promise was kept.
