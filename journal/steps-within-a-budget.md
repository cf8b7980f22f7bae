# A backlog of blocks, in steps

*Status: stands. Subject: blocks.*

## The problem

After a burst of 400,000 prefixes, a node that had been cut off took 20 s to be `fresh`, and 67 s with 800,000. A mesh that had been a bare majority took over 100 s.
A profile of the first had 46% of the core's thread in `FoundAttacks.tick`, which walked every uncertified block in each tick. One more step reviewed all 400,000 changes, and no answer left for 4 s.

## What each change gained

Twelve real nodes, one of them cut off during the burst. **Each row is one run, on 32 cores at a load of 45 to 80,** with a profiler in the node. So go by the samples, which count only the core's own thread, and not by the seconds.

| change, on top of those above it | samples until `fresh` | seconds | slowest status |
|---|--:|--:|--:|
| none | 2,529 | 21.7 | 4.4 s |
| Quorums are walked only when one can have lapsed. Reviews go 2,048 to a step, news first. Blocks leave two trees for rings by tick | 1,680 | 17.1 | 2.3 s |
| The refill waits while the history comes in | 1,175 | 13.1 | 1.8 s |
| `CompactMap`, and repair waits too | 722 | 10.8 | 1.2 s |

The last row also has the evidence's load from sorted runs, which landed meanwhile.

- **History first.** Its 13 answers come one after another, and each waited 0.2 to 1 s behind the refill. Meanwhile the node found all 400,000 quorums itself, and reviewed each twice.
- **`CompactMap`.** What was left was flat, at about ten searches and insertions a block. Alone, with a node's flags, those of 800,000 blocks take 5.1 to 5.4 µs each in fastutil's linked maps, and 1.1 to 1.5 µs here.
  Only the maps of blocks use it. It cannot move a key to the front.
- **Lifts** had five walks of their own. Those that are proven now have a queue, and a list of over 32,768 is gone through only every few ticks. That one walk is still a single step. No burst of lifts was measured.

## The cases, at the end

On the same busy machine, without a profiler.

| case | before | after | allowed |
|---|---|---|---|
| cut off during 400,000 | 20 s | 8.8 s | 10 |
| during 800,000 | 64 to 67 s | **11.4 s** | 10 |
| `burst-in-a-bare-majority` | over 100 s | 18.8 s | 60 |
| `restart-with-many-blocks` | 36 s on 8 cores | **25.8 s** | 20 |
| clears that wait, with 4 of 12 down | 429s | none in one run, **114 of 2,046 posts** in another | |

The restart was not shown to gain. With the machine at a load of 50 the code before took 17 to 20 s, and later runs took 17 to 37 s as the load went. Each node uses 18 to 21 s of CPU, with its compilers.

Overload used to go by the mesh's watermark, which each waiting lift holds back for 4 s. It now goes by the covered time, which stayed under 1.7 s in the run that was traced. There blocks waited up to 1.25 s, and 2 s counts as overload. The run with 429s shared its cores with a build, and was not traced.

The bare majority's case had to change, since four of seven no longer acknowledge. It takes 270 s to feed them, at the rate that backpressure leaves. It was not run with 800,000, which would take nearly a life.

## Wrong guesses

- That the walk was all. Without it the heal took 17 s.
- That a claim must skip what is in flight, or 400,000 would take 50 s. Claims only take the newest 1,024 first, and the whole case takes 19 s.

## Left

- The history is still merged in one step, of about 1 s for 400,000 blocks. A claim counts as held only with all its ancestors, and a tip must have a ballot, so it cannot simply be cut up. A new attack is `local` at once, but `block` only after that: 4 to 5 s.
- A step of the evidence counts the verdicts that it reads, and not what its alerts cause.
- Each new debt has every queued renewal tallied again, 6% of the core's thread in the rig at 1,000 seats. A renewal could be tallied only when a claim, a lift or a decision rests on it. That was written, but not tested enough to go in: `8e2ed2c0` has it, and `8ebc391b` takes it out.
