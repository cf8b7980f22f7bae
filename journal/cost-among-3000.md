# What a node costs among 3,000, at a long gap and a low rate

*Status: stands. Subject: speed.*

## The problem

3,000 real nodes can have about 0.41 core each. The plan was to fit them by settings: `page_gap_ms` 1500 and 30 verdicts a second, which is a quarter of the pages and a fifth of the verdicts. `bench rig --nodes 3000 --set page_gap_ms=1500 --rate 30`, with the burst and a trained cache, still took **0.535 core.**

All runs were on an EPYC machine at a load of 45 to 95 on 32 cores, **one run each.** The same code differs by about a tenth between runs. Figures are thousandths of a core, from a profile's shares of the measured total.

| follows | mcore | of which |
|---|--:|---|
| pages, 2,000 a second | 165 | Opening the signature 39, the heartbeat 26, the page 31, receipts 15, the disk 31 |
| verdicts and confirmations | 95 | Filing 27, credibility 33, tallies 19 |
| packets, 980 writes a second | 50 | They did not fall with the pages at all |
| ticks that walk all seats or logs | 80 | Lifts 22, held logs 18, gossip 9 |
| the API | 43 | A status took about 2 ms, and was taken four times a second |
| the JVM | 66 | The collector 28, the compilers 26 |

No method had over 4%. Nearly all of it waits for memory: an item touches some thirty objects that were last used 1.5 s before.

## Each change

| change | commit | before | after |
|---|---|--:|--:|
| A waiting lift is reviewed every 375 ms, not in every tick | `26f017de` | 22 | 12 |
| Bundles go only with the rounds of receipts: writes a second | `7e323cd4` | 980 | 625 |
| Sweeps are 500 ms apart: writes a second | `1866d5fc` | 625 | 570 |
| Both: TCP segments a second | | 1,880 | 1,240 |
| Both: writing to the links | | 25 | 19 |
| A whole disk is checked every 3 s, and through hash tables | `de629604` | 18 | 9 |
| A new ceiling is held against the flat index | `1ea5181f` | 8 | 2 |
| One status for each survey | `8549ce33` | 23 | 19 |
| Debts are totalled only of seats with an error left, in minute 4. It still grows with age | `89bf55e8` | 16 | 14 |
| The worker is woken for 4,096 entries, not 32 tasks: the worker's tasks, and waking it. **No gain was shown,** so "Wake the worker by tasks again" took it out | `da3d44c3` | 29 | 27 to 31 |
| **The node, in the first 60 timed seconds, without a wave** | | **535** | **380 to 445** |

The longer bundles make the median block about 0.2 s later, at 2.5 s. Slower reviews make the median lift 0.3 s later still. `lag_ms` was 5.4 to 5.8 s at the median and at most 7.5, of the 9.5 at which a node turns stale. So bundles were not spaced further. One later run, at a load of 108, reached 10.5 s and had a p99 of 6.3 s.

### Votes that differ

The rig's seats all vote alike. `VoteBenchmark` has 3,000 that differ, on five claims. Microseconds a vote, two runs each, the two sides at the same time:

| findings in a claim | before | `e6ca84f0` |
|--:|--:|--:|
| 100 | 7.7, 7.2 | 5.8, 4.7 |
| 400 | 8.2, 8.2 | 6.1, 5.9 |
| 4,000 | 17.3, 17.7 | 14.4, 13.5 |

Equal votes gained nothing: the old counter added equal masks at once, and the new one adds each. In the rig that part was 5 before and 4 to 7 after.

### A wave every ten minutes

One run rose from 0.45 to 0.92 core at 08:40:00. At each multiple of ten minutes, all quorums of confirmers since the last become late outcomes, and every node searches its disk for them. A log's last 256 pages had no index, so it read every page of its 600 logs, at 0.4 core. Short runs had mostly missed this.

The index that is being gathered now answers (`2a08d735`), and a tick reads a quarter as much. Two waves at about that age then peaked at 0.63 and 0.78 core, and took about 1.5 and 1.1 s of the core's thread in all. The minutes that had them took 0.51 and 0.50 core. What is left are pages that do name the prefixes.

Then every node reads every seat's finds. That was 128 questions a second, and is now 16 among 3,000, so it takes three minutes. **The rig's seats have no finds, so this was not measured.**

## Among 2,000 real nodes that were late

Their profile had 105 mcore of 468 in ticks. **None of these changes was measured among real nodes,** and the rig shows only the lifts.

| in that profile | mcore | what changed |
|---|--:|---|
| Counting claims | 15 | A bug. A ballot keeps its count for one roster, and tells rosters apart by identity. It was asked in turn by the roster in force and by the weights' equal one, from a term's proof until a weight changed. So it counted all seats anew, twice a tick, just as the first load came |
| Reviews of lifts | 12 | They rest for `Timing.choreMillis`, which is three ticks among 2,000 and four among 3,000. A lift that has waited long rests for up to three times that |
| Seats' ceiling times | 9 | A review looks each ceiling up once, not up to eight times for each seat |
| Saving the marks | 9 | Peers could have them saved in every tick. They now wait for that rest |
| Counting checkpoints | 6 | One of all logs is counted after each such rest |
| Sorting a figure of each seat, about ten times a tick | 9 | Quickselect. For 2,000 figures it takes 25 µs, and the sort 88. With AVX-512 they take 35 and 21, which is why the rig had not shown it |
| Checking the held logs | 8 | In a late mesh every 3 s among 3,000, whether or not any lacks pages |

So among 3,000 a post on the second path, and a read that polls marks, can take up to 0.4 s longer for each of those rests.

## What gained nothing

| | result |
|---|---|
| One array for all four masks of a seat's support | 42 µs a vote against 24, with 4,000 findings. Equal masks were no longer shared, and allocating them was most of the time. It was never committed |
| RSA over `BigInteger`, with Barrett's reduction | 7.0 µs against the library's 6.0, over 3,000 keys |
| **A wrong guess:** that the quick compiler's code is much of it | With a trained cache it is 9% of the core's thread in minute 2, and 6% in minute 4 |
| `-Xms1400m`, and a young heap of 500 MiB | The collector took 15 against 26, for 500 MiB more. That run's p99 was 4.9 s against 3.9, which one run cannot tell from noise. The flags are unchanged |

## Left

**The aim was 0.3, and it is missed.** No part that is left has over a tenth.

| | mcore | what it would take |
|---|--:|---|
| Opening signatures | 40 | Fewer items. The gap cannot be longer, since a watermark is up to five gaps old |
| The rest of an item | 50 | One record for each log, in place of one in each of a dozen classes |
| Filing and tallying | 45 | A lower rate |
| Keep-alives | 50 writes a second | Their second is part of the links' format |

A node's folder had 670 MB after 245 s, so it would have about 1.3 GB after 8 minutes.
