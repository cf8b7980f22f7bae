# Where a restart of all spends its time

*Status: stands. Subject: overload.*

## The problem

All nodes are killed under load, and started 4 s later. They must be `fresh` in 20 s. [Among 100 real nodes](large-runs.md#runs-18-to-23-outages-again) that took 36 s, and among 500 it took 46.

## The steps

A throwaway build printed each node's state twice a second. A cell has the second at which half of the nodes had taken the step, and 90%. Times count from the start of the process. A core is one thread of an EPYC, and the driver and the tunnel share those.

| step | 100, 0.8 core each, before | 100, 1 core, with the cures | 500, 1 core, with them |
|---|---|---|---|
| The JVM has started, and the history and the runs are loaded | 6.7; 8.5 | 6.2; 6.9 | 7.6; 10.0 |
| It has the time | 9.0; 11.9 | 7.8; 8.8 | 9.7; 12.8 |
| The spool is replayed | 12.8; 23.6 | 11.4; 15.4 | 23.8; 36.3 |
| It is in touch | 15.2; 29.6 | 12.8; 16.2 | 23.8; 35.4 |
| It has a covered time | 27.7; 31.8 | 15.2; 19.3 | 25.7; 38.4 |
| It has swept, so is whole | 19.0; 33.4 | 17.9; 21.4 | 26.1; 38.6 |
| Its recalled votes are certified | 26.3; 33.4 | 22.2; 22.8 | 34.1; 38.6 |
| It states a watermark | 33.5; 35.4 | 24.3; 25.9 | 45.1; 49.0 |
| It is `fresh`, or among 500 holds the mesh's watermark | 34.1; 35.5 | 24.5; 24.8 | 46.3; 47.3 |

The first column is a restart after 130 s of steady load, and the others after 265 s with outages. Each is one restart.

**The machines are full for the first 20 to 30 s.** Among 100 a node takes 12.5 s of CPU in its first 20: 6.1 in the compilers, 3.8 on the core's thread, and 2.6 in all others. No part of the last two takes over 1 s. So the least time for this work is about 13 s on one core, and the nodes took twice that. The rest is the chain from the sweep on, each link of which waits for W seats, and so for the slowest quarter of the honest ones.

## What was tried

Five restarts of the same 100 nodes on 0.8 core each, a minute apart, so the evidence grows from row to row.

| variant | half are `fresh`, s |
|---|--:|
| As it was | 34.1 |
| The gap held at 400 ms until the first watermark | 32.9 |
| Only the quick compiler | 30.7 |
| Posts refused until the first watermark | 30.9 |
| As it was, with 2.7 times the evidence | 37.8 |

So neither the gap nor the optimising compiler sets the time. The fourth row showed what does: its watermark came at once after the covered time, and 5.8 s later in the first row.

**A seat stated no ceiling time while it recalled a vote.** So nobody had a covered time until those were certified, by when the sensors' retries had come in. A block that is found without a covered time counts as due for ever, so the watermark waited for two more rounds.

| option | verdict |
|---|---|
| Refuse posts until then | It makes blocks later, to make `fresh` sooner |
| Date a finding by the stamp that completes it | It needs a tally for each, and one late old page undoes it |
| Claim the recalled votes before the sweep | By reading it gains 1.4 s, since the blocks from the spool need the sweep anyway |
| Replay the spool before the time is known | The CPU is not idle then |
| **State the times at once, as unsettled** | Chosen. It is one more section, which older nodes skip. A watermark still waits for W settled seats |

By itself, in `PowerCutTest`, it cuts the time from the recalled certificate to `fresh` from 4.2 s to 1.5. On real nodes it ran only with [the cures for the other outages](large-runs.md#runs-18-to-23-outages-again).

## What failed

**More of each turn for the pass over the loaded runs.** Among 500 that pass ended 12 s after all else, and had a tenth of a busy thread. "Give an overdue tally more of each turn" took six steps of it in place of one, and the next commit takes that out.
Among 100 nodes with three times the usual rate, four restarts in turn took 32.1 s with one step, 32.8 with six, 36.0 with one and 37.9 with six. At the node that was profiled the pass ended 9 s sooner. But 5,000 blocks were due by then, and the watermark waited for those.

That profile showed **a fifth of the core's thread in tallying those due blocks again,** every 2 s, which only a node in a cut needs. A node that is whole now leaves it. Its gain in time was not measured by itself.

## What stands in the way

- Half of a start's CPU is [compiling](trained-start.md#what-stands-in-the-way).
- The spool and the pass grow with the evidence, and these runs had under half of a life's.
- Blocks that are found before the pass has ended still count as due for ever.
- Certificates of the last 5 s are not saved. Until they are made again, their blocks are `local`, at nodes that say `stale`. Where that takes over 30 s the benchmark counts them as lifted.
