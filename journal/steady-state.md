# What a node holds and hears after eleven minutes

*Status: deleted design. Subject: speed.*

## The problem

At 3,000 seats a node had 460 MiB and 14 Mbit/s at first, and in [long runs](second-core.md#long-runs) 930 MiB and 26 Mbit/s.
A throwaway patch sorted one item in 16 by the state of its prefix, and a heap dump was summed by owner.
Unless marked, figures are of the **rig on a shared machine**, one run each, under a flight recording and native memory tracking.

    ./repmesh bench rig --nodes 3000 --warmup 60 --seconds 740 --json      # before: 85d09d85

| thousands of items a second, before | at 300 s | 570 s | 750 s |
|---|---|---|---|
| accusations of a prefix under 8%, which includes the start of every attack | 41 | 41 | 32 |
| over 8%, and not blocked | 54 | 54 | 54 |
| within 1.5 s of the block | 14 | 14 | 16 |
| blocked, but too slow to be worth a rest | 0 | 13 | 15 |
| **renewals** | 0 | **129** | 4 |
| all that was held, when a hold is not renewed | 0 | 6 | 10 |
| seats that have lost their weight | 8 | 22 | 9 |
| clears and confirmations | 6 | 8 | 8 |
| in all | 123 | 286 | 148 |

**The traffic did not double for good.** Its mean was 13.6 Mbit/s of frames. Costs are the worst minute's, and that minute held a wave: the busy prefixes are
all blocked as the load begins, and all came up for renewal within 100 s.

**The memory is 90 million verdicts, not 19.** The model left out the benchmark's attacks, which are half of what is told, and all that is told is held for 11 minutes.

| MiB at 570 s, before | |
|---|---|
| evidence; 420 at its fullest | 338 |
| credibility: confirmations 24, marks 20, opinions 18, the rest 4 | 66 |
| recent pages | 26 |
| decisions | 19 |
| the cell's table | 11 |
| the rest of the heap, and free | 116 |
| outside the heap: classes 42, code 25, the collector, the recording | 150 |

## What was changed

- **The first rest of a block is cut short** at a point that goes by its prefix, so that prefixes which were blocked together part for good. A wider stagger of
  every rest would have made all renewals more frequent. The time by which all must be told is as it was.
- **A renewal no longer asks for more each time.** It was sized by the first quorum found, while pages were still on their way, and that quorum began about where
  the request did. So each would have asked for a quarter more than the last. This was found by reading; no run was long enough to show it.
- **A run's fields are as wide as its values differ** (`RunCode`), with voters in an Elias-Fano code. In a throwaway microbenchmark of the same mix of items the store
  went from 420 MiB to 347, at the same CPU.

| | before | after: these changes on `85d09d85`, `--seconds 680` |
|---|---|---|
| items a second: the worst 30 s; the mean | 286,000; 149,000 | 184,000; 151,000 |
| Mbit/s in, out | 21.6, 23.3 | 17.1, 19.1 |
| evidence at 720 s; the process, MiB | 418; 865 | 340; 780 |
| cores | 0.79 | **0.91** |
| a signature on that machine, µs | 41 | 46 |
| p99, ms | 844, with three pauses for heap inspections | 700 |

Both kept every promise. **No target is met, and CPU was not gained.** The machine was a ninth slower in the second run, which is about the difference,
but that the changes cost nothing was not shown: each block now has two more reviews. In the steady state a node hears about 175,000 items a second.

An earlier run of the same code **broke promise 2**, for 380 blocks and 5 lifts, all named ones after 650 s. Tests and simulations had been started on its cores just before, and the rig
was up to 10 s behind. The run above had its cores to itself.

## Not done

| idea | would save | why not |
|---|---|---|
| Cells leave 10% or 14% untold, for 12 | 153,000 or 144,000 items a second, for 148,000 (simulated: `scripts/pace-model 3000 170 40 2 14 1.0`) | flat |
| Go quiet without waiting for the sample | under 15,000 items a second | Most of those are on their way by then, and what is held back is told before it expires |
| Never tell what would move a hold by under 3 s | up to 10,000 | It shortens holds |
| Renew once in a hold, with ages of up to an hour | about 40,000, and a quarter of the evidence (arithmetic) | Reporters, and witnesses for the dead, would keep an hour of accusations, and nodes would count quorums that are long past. **The largest gain that is left** |
| A renewal leaves out a seat's older, surer accusations | 6,000 (arithmetic) | A restart takes one late item to mean that all before it were told |
| Drop what a blocked prefix does not need | a fifth of the evidence (arithmetic) | `support` and scoring read it |
| Shorter headers for groups of items | 0.35 Mbit/s (arithmetic) | A new format, for 2% |
| Shards of twice the size | 1% of the evidence | Sweeps cost no less, and each takes twice as long |

**512 MiB cannot be had by packing.** A node takes over 400 with no evidence at all, and 90 million verdicts that are exact to the millisecond take 300.

## Wrong guesses

- That filing an item was the largest cost of evidence. Of the Java samples at 700 s, adding and prefetching were 9%, reading 11% and the sweep 18%.
- That fields of one size would be quicker to read. The sweep took as long as before.
- That the traffic came from notices, once the first quorums expired. The counts showed renewals.
